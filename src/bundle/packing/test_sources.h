// A fixture that writes, compiles and bundles models.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "bundle/packing/bundle_builder.h"
#include "bundle/packing/child_process.h"
#include "common/file.h"
#include "common/test_directory.h"

namespace parareal {

class BundleFixture : public ::testing::Test {
 protected:
  void SetUp() override { compile_library("model/slab.so", "int value;"); }

  std::filesystem::path get_path(const std::string& relative_path) const {
    return std::filesystem::canonical(directory_.get_path()) / relative_path;
  }

  void write_file(const std::string& path, const std::string& content) const {
    std::filesystem::create_directories(get_path(path).parent_path());
    std::ofstream(get_path(path)) << content;
  }

  std::string run_shell(const std::string& command, std::string_view input = {}) const {
    return *run_tool({.arguments = {"/bin/sh", "-ec", command},
                      .working_directory = get_path(""),
                      .input = input,
                      .is_trusted = true});
  }

  void compile_library(const std::string& path, const std::string& source,
                       const std::string& options = "") const {
    std::filesystem::create_directories(get_path(path).parent_path());
    run_shell(fmt::format("cc -w -fno-builtin -shared -fPIC -o {} -xc - {}", path, options),
              source);
  }

  Result<PackedBundle> pack_model(const std::string& path = "model/slab.so",
                                  const std::string& model_name = "") const {
    return create_bundle({get_path(path), model_name, get_path("cache")});
  }

  std::string get_packing_error(const std::string& path = "model/slab.so") const {
    const Result<PackedBundle> packed = pack_model(path);
    if (packed) return "";
    EXPECT_EQ(packed.error().code, ErrorCode::kInvalidArgument) << packed.error().message;
    return packed.error().message;
  }

  std::string generate_bytes(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(generator_));
    return bytes;
  }

 private:
  TemporaryDirectory directory_;
  std::mt19937 generator_{1};
};

}  // namespace parareal
