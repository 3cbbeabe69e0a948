#include "bundle/bundle_cache.h"
#include "bundle/packing/file_cache.h"
#include "bundle/packing/test_sources.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;
using BundleBuilderTest = BundleFixture;

std::vector<std::string> list_paths(const Manifest& layer) {
  std::vector<std::string> paths(layer.entries.size());
  std::ranges::transform(layer.entries, paths.begin(), &ManifestEntry::path);
  return paths;
}

int64_t count_new_bytes(const PackedBundle& earlier, const PackedBundle& later) {
  int64_t size_bytes = 0;
  for (const SizedDigest& blob : later.get_bundle().blobs) {
    if (std::ranges::count(earlier.get_bundle().blobs, blob) == 0) size_bytes += blob.size_bytes;
  }
  return size_bytes;
}

TEST_F(BundleBuilderTest, EqualFilesGiveEqualDigestsAnywhere) {
  write_file("model/slab.d/a/table", "1");
  write_file("model/slab.bundle.toml", "variables.A = '1'");
  const Bundle expected = pack_model()->get_bundle();
  run_shell(
      "cp -r model copy; touch -d 2001-01-01 copy/slab.so; chmod -R go-rwx copy; rm -r cache");
  write_file("copy/notes.txt", "not declared");
  write_file("copy/slab.d/__pycache__/a.pyc", "derived");
  write_file("copy/slab.bundle.toml", "\xef\xbb\xbf# A comment\r\n[variables]\r\nA = 1\r\n");
  const Bundle actual = pack_model("copy/slab.so")->get_bundle();
  EXPECT_EQ(actual.digest, expected.digest);
  EXPECT_EQ(actual.blobs, expected.blobs);
}

TEST_F(BundleBuilderTest, DigestCoversEverythingThatTheModelSees) {
  write_file("model/slab.d/table", "1");
  std::set<Digest> digests;
  for (const char* command :
       {"true", "cp -p slab.d/table old; printf 2 > slab.d/table; touch -r old slab.d/table",
        "chmod +x slab.d/table", "mv slab.d/table slab.d/other", "mkdir slab.d/empty",
        "ln -s other slab.d/link", "ln -sfn empty slab.d/link",
        "echo 'variables.A = 1' > slab.bundle.toml",
        "echo 'cpu_independent = true' >> slab.bundle.toml"}) {
    run_shell(fmt::format("cd model; {}", command));
    EXPECT_TRUE(digests.insert(pack_model()->get_bundle().digest).second) << command;
  }
}

TEST_F(BundleBuilderTest, EditChangesFewBytes) {
  for (int index = 0; index < 200; ++index)
    write_file(fmt::format("model/slab.d/{}", index), generate_bytes(40'000));
  const PackedBundle original = *pack_model();
  compile_library("model/slab.so", "int other_value;");
  EXPECT_LT(count_new_bytes(original, *pack_model()), 30'000);
  write_file("model/slab.d/00", generate_bytes(12'345));
  EXPECT_LT(count_new_bytes(original, *pack_model()), 1'200'000);
}

TEST_F(BundleBuilderTest, LaterEditNeverReachesAPackedBundle) {
  write_file("model/slab.d/table", "old");
  const PackedBundle packed = *pack_model();
  run_shell("cd model/slab.d; cp -p table ../old; printf new > table; touch -r ../old table");
  const auto unpack_into = [&](const std::string& path) {
    return BundleCache(get_path(path))
        .unpack(packed.get_bundle().manifest_digest, packed.get_blob_reader());
  };
  EXPECT_EQ(*read_file(unpack_into("first")->get_model_directory() / "slab.d/table", 3), "old");
  fs::remove_all(get_path("cache"));
  EXPECT_THAT(unpack_into("second").error().message, HasSubstr("table was modified"));
}

TEST_F(BundleBuilderTest, DamagedPackCacheIsIgnored) {
  const Bundle expected = pack_model()->get_bundle();
  run_shell("truncate -s 40 cache/packing/*");
  EXPECT_EQ(pack_model()->get_bundle().blobs, expected.blobs);
}

TEST_F(BundleBuilderTest, PackCacheEvictsLeastRecentlyUsedFiles) {
  FileCache cache(get_path("files"), /*max_size_bytes=*/250);
  const auto read_value = [&](const Digest& key, char value) {
    return cache.get_or_compute(key, [&] { return std::string(80, value); })->front();
  };
  for (const char* key : {"a", "b"}) read_value(key, 'x');
  run_shell("touch -d 2001-01-01 files/*");
  for (const char* key : {"a", "c"}) read_value(key, 'x');
  cache.evict_files();
  EXPECT_EQ(read_value("a", 'y'), 'x');
  EXPECT_EQ(read_value("b", 'y'), 'y');
}

TEST_F(BundleBuilderTest, DirectoryIsBundledWhole) {
  for (const char* path : {"data/a", "data/run.log", "results/b", ".git/c", "venv/pyvenv.cfg"})
    write_file(fmt::format("model/{}", path), "");
  write_file("model/slab.bundle.toml", "exclude = ['./results/', '*.log']");
  EXPECT_THAT(list_paths(pack_model("model/")->get_bundle().model_layer),
              ElementsAre("data", "data/a", "slab.bundle.toml", "slab.so"));
  run_shell("cp model/slab.so model/other.so");
  EXPECT_THAT(get_packing_error("model"), HasSubstr("other.so, slab.so could each be the model"));
  EXPECT_EQ(pack_model("model", "other")->get_bundle().settings.model_name, "other");
}

TEST_F(BundleBuilderTest, LinkThatLeavesTheModelLayerBecomesACopy) {
  write_file("external/table", "bytes");
  run_shell(
      "mkdir model/slab.d; cd model/slab.d; ln -s ../../external data; ln -s .. up;"
      "ln -s \"$PWD/../slab.so\" library");
  const Manifest layer = pack_model()->get_bundle().model_layer;
  EXPECT_THAT(find_entry(layer, "slab.d/data/table")->chunk_digests,
              ElementsAre(compute_digest(std::string_view("bytes"))));
  EXPECT_EQ(find_entry(layer, "slab.d/library")->link_target, "../slab.so");
  EXPECT_EQ(find_entry(layer, "slab.d/up")->link_target, "..");
  run_shell("ln -s . external/cycle");
  EXPECT_THAT(get_packing_error(), HasSubstr("cycle of symbolic links"));
  run_shell("rm -r external");
  EXPECT_THAT(get_packing_error(), HasSubstr("slab.d/data: No such file"));
}

TEST_F(BundleBuilderTest, AbsolutePathsResolveInsideTheEnvironmentLayer) {
  write_file("real/tables/a", "first");
  write_file("other/b", "second");
  write_file("other/undeclared", "");
  run_shell(
      "ln -s \"$PWD/real\" alias; cd real/tables; ln -s ../../alias/../other/b b;"
      "ln -s missing c; ln -s /dev/null d");
  write_file("model/slab.bundle.toml",
             fmt::format("paths = ['{}']", get_path("alias/tables").string()));
  const PackedBundle packed = *pack_model();
  run_shell("rm -r real other alias");
  const auto unpacked = BundleCache(get_path("cache"))
                            .unpack(packed.get_bundle().manifest_digest, packed.get_blob_reader());
  const fs::path root = unpacked->get_environment_directory() / get_path("").relative_path();
  EXPECT_EQ(*read_file(root / "alias/tables/a", 9), "first");
  EXPECT_EQ(*read_file(root / "alias/tables/b", 9), "second");
  EXPECT_FALSE(fs::exists(root / "other/undeclared"));
}

TEST_F(BundleBuilderTest, LibrariesAreWhereTheLoaderWillSearch) {
  for (const char* path : {"model/libnear.so", "lib/libsibling.so", "far/libfar.so"})
    compile_library(path, "");
  compile_library("model/slab.so", "",
                  "-Wl,--no-as-needed -Lmodel -Llib -Lfar -lnear -lsibling -lfar -lgfortran "
                  "'-Wl,-rpath,$ORIGIN:$ORIGIN/../lib'");
  EXPECT_THAT(get_packing_error(), HasSubstr("slab.so needs libfar.so"));
  write_file("model/slab.bundle.toml",
             fmt::format("variables.LD_LIBRARY_PATH = '{}'", get_path("far").string()));
  const Bundle bundle = pack_model()->get_bundle();
  EXPECT_THAT(list_paths(bundle.model_layer), ElementsAre("libnear.so", "slab.so"));
  EXPECT_THAT(list_paths(bundle.environment_layer),
              AllOf(Contains(get_path("far/libfar.so").relative_path().string()),
                    Contains((fs::canonical("/lib").relative_path() / "libsibling.so").string()),
                    Contains(HasSubstr("/libquadmath.so")), Not(Contains("etc/ld.so.cache"))));
}

TEST_F(BundleBuilderTest, ProgramsAndScriptInterpretersAreBundled) {
  write_file("model/solver", "#!/usr/bin/env bash\n");
  run_shell("chmod +x model/solver");
  write_file("model/slab.bundle.toml", "paths = ['solver']\nprograms = ['sed']");
  EXPECT_THAT(list_paths(pack_model()->get_bundle().environment_layer),
              AllOf(Contains(EndsWith("bin/bash")), Contains(HasSubstr("/libtinfo.so")),
                    Contains(EndsWith("bin/sed")), Not(Contains(EndsWith("bin/cat")))));
}

TEST_F(BundleBuilderTest, RefusesSymbolThatLibcWouldReplace) {
  const std::string source =
      "__thread int daylight = 7; double gamma(double x) { return x; }"
      "double get_value() { return gamma(daylight); }";
  compile_library("model/slab.so", source);
  EXPECT_THAT(get_packing_error(),
              AllOf(HasSubstr("'daylight' of slab.so conflicts with that of libc.so.6"),
                    HasSubstr("'gamma' of slab.so conflicts with that of libm.so.6")));
  for (const char* option : {"-Wl,-Bsymbolic", "-fvisibility=hidden"}) {
    compile_library("model/slab.so", source, option);
    EXPECT_EQ(get_packing_error(), "") << option;
  }
  compile_library("lib/libocean.so", "double step = 7;", "-Wl,-Bsymbolic");
  compile_library("model/slab.so", "extern double step; double get_value() { return step; }",
                  "-Llib -locean -Wl,-rpath,\"$PWD/lib\"");
  EXPECT_THAT(get_packing_error(), HasSubstr("'step' of libocean.so conflicts"));
}

TEST_F(BundleBuilderTest, RefusesPackagedVariableThatIsAFunctionOfLibc) {
  write_file("conda/conda-meta/history", "");
  const auto link_package = [this](const std::string& source) {
    compile_library("conda/lib/libocean.so", source);
    compile_library("model/slab.so", "double get_step(); double get_value() { return get_step(); }",
                    "-Lconda/lib -locean -Wl,-rpath,\"$PWD/conda/lib\"");
  };
  link_package("double step = 7; double get_step() { return step; }");
  EXPECT_THAT(get_packing_error(), HasSubstr("'step' of libocean.so conflicts"));
  link_package("unsigned arc4random() { return 4; } double get_step() { return arc4random(); }");
  EXPECT_EQ(get_packing_error(), "");
}

TEST_F(BundleBuilderTest, RefusesPackagedVariableOfTheModelUnlessItHasAVersion) {
  write_file("conda/conda-meta/history", "");
  write_file("versions", "OCEAN_1 { global: *; };");
  const auto link_package = [this](const std::string& source, const std::string& options) {
    compile_library("conda/lib/libocean.so", source, options);
    compile_library("model/slab.so", "extern double gamma; double get_value() { return gamma; }",
                    "-Lconda/lib -locean -Wl,-rpath,\"$PWD/conda/lib\"");
  };
  link_package("double gamma = 1.4;", "");
  EXPECT_THAT(get_packing_error(), HasSubstr("'gamma' of libocean.so conflicts"));
  link_package("double gamma = 1.4; double get_gamma() { return gamma; }",
               "-Wl,--version-script=versions");
  EXPECT_EQ(get_packing_error(), "");
}

TEST_F(BundleBuilderTest, RefusesInvalidDeclarations) {
  for (const auto& [config, expected_text] : std::map<std::string, std::string>{
           {"paths = ['a/../../table']", "'a/../../table' in slab.bundle.toml is outside"},
           {"paths = ['missing']", "model/missing: No such file"},
           {"paths = ['/dev/null']", "/dev is reserved"},
           {"paths = 'table'", "an array of non-empty strings"},
           {"path = ['table']", "unknown key path"},
           {"programs = ['no-such-program']", "'no-such-program' of slab.bundle.toml is not on"},
           {"variables.'A=B' = 'c'", "variable.A=B"}}) {
    write_file("model/slab.bundle.toml", config);
    EXPECT_THAT(get_packing_error(), HasSubstr(expected_text));
  }
}

TEST_F(BundleBuilderTest, RefusesInvalidSources) {
  for (const char* path : {"text.so", "slab.c", "a b.so"}) write_file(path, "text");
  EXPECT_THAT(get_packing_error("text.so"), HasSubstr("not a shared library"));
  EXPECT_THAT(get_packing_error("slab.c"), HasSubstr("expected a file NAME.so or NAME.model.py"));
  EXPECT_THAT(get_packing_error("a b.so"), HasSubstr("model name 'a b' is invalid"));
  EXPECT_THAT(get_packing_error("missing.so"), HasSubstr("No such file"));
  run_shell("mkdir model/slab.d; mkfifo model/slab.d/pipe");
  EXPECT_THAT(get_packing_error(), HasSubstr("pipe is not a regular file"));
  run_shell("truncate -s 9G model/slab.d/large");
  EXPECT_THAT(get_packing_error(), AllOf(HasSubstr("too large"), HasSubstr("slab.d/large")));
}

TEST_F(BundleBuilderTest, PythonEnvironmentHasOnlyThePackagesThatTheModelNames) {
  setenv("PARAREAL_PYTHON", "/usr/bin/python3", /*replace=*/1);
  const auto list_environment = [&](const std::string& source) {
    write_file("decay.model.py", source + "\nraise SystemExit('the model was executed')");
    return list_paths(pack_model("decay.model.py")->get_bundle().environment_layer);
  };
  EXPECT_THAT(list_environment("import math"),
              AllOf(Contains(HasSubstr("/numpy/__pycache__/__init__.")),
                    Not(Contains(EndsWith("/cftime"))), Not(Contains(EndsWith("/yaml")))));
  write_file("decay.bundle.toml", "python_packages = ['yaml']");
  EXPECT_THAT(list_environment("def read():\n  from netCDF4 import Dataset"),
              AllOf(Contains(EndsWith("/cftime")), Contains(HasSubstr("/libnetcdf.so")),
                    Contains(EndsWith("/yaml")), Not(Contains(EndsWith("/scipy")))));
  write_file("statistics.py", "from physics.mixing import RATE");
  for (const char* path : {"physics/mixing.py", "plot.py", "json/result"}) write_file(path, "");
  write_file("decay.model.py", "import json, statistics");
  EXPECT_THAT(list_paths(pack_model("decay.model.py")->get_bundle().model_layer),
              ElementsAre("decay.model.py", "physics", "physics/mixing.py", "statistics.py"));
  write_file("decay.bundle.toml", "python_packages = ['no_such_package']");
  EXPECT_THAT(get_packing_error("decay.model.py"), HasSubstr("'no_such_package'"));
}

TEST_F(BundleBuilderTest, AuditLibraryIsRefusedBeforeTheLoaderRunsIt) {
  compile_library(
      "audit.so",
      fmt::format(R"(unsigned la_version(unsigned v) {{ creat("{}", 0600); return v; }})",
                  get_path("canary").string()));
  for (const char* option : {"--audit", "--depaudit"}) {
    compile_library("model/slab.so", R"(void print(void) { puts(""); })",
                    fmt::format("-fuse-ld=bfd -Wl,{},{}", option, get_path("audit.so").string()));
    EXPECT_THAT(get_packing_error(), HasSubstr("DT_AUDIT"));
    EXPECT_FALSE(fs::exists(get_path("canary")));
  }
}

}  // namespace
}  // namespace parareal
