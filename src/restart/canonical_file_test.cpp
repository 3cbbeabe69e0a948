#include "restart/canonical_file.h"

#include <hdf5.h>
#include <sys/resource.h>

#include <csignal>
#include <cstring>
#include <numeric>

#include "common/test_directory.h"
#include "restart/copy_verification.h"
#include "restart/file_comparison.h"
#include "restart/state_validation.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

class CanonicalFileTest : public testing::Test {
 protected:
  std::filesystem::path get_path(const char* name) const { return directory_.get_path() / name; }
  static std::string read_canonical_content(const LaunchFile& file) {
    EXPECT_EQ(get_error_message(canonicalize_file(file, {})), "");
    return read_content(file);
  }

  const TemporaryDirectory directory_;
};

TEST_F(CanonicalFileTest, StampsOfAnyLengthGiveEqualBytesInTheSameFormat) {
  for (const int mode : kAllModes) {
    SeriesContent content{.times = {1, 2}, .temperatures = {3, 4}, .step_count = 5, .mode = mode};
    content.attributes = {{"history", "Friday"}, {"title", "kept text"}};
    const LaunchFile file = write_series_file(get_path("a"), content);
    const std::string signature = read_content(file).substr(0, 4);
    const std::string bytes = read_canonical_content(file);
    EXPECT_TRUE(bytes.starts_with(signature));
    EXPECT_NE(bytes.find("kept text"), std::string::npos);
    EXPECT_EQ(bytes.find("Friday"), std::string::npos);
    EXPECT_TRUE(read_canonical_content(file) == bytes);

    content.attributes["history"] = std::string(5000, 'x');
    LaunchFile other = write_series_file(get_path("b"), content);
    other.name = file.name;
    EXPECT_EQ(*compare_states({&file, 1}, {&other, 1}, {}), "");
    EXPECT_TRUE(read_canonical_content(other) == bytes);
    content.temperatures[1] += 1e-15;
    EXPECT_FALSE(read_canonical_content(write_series_file(other.path, content)) == bytes);
  }
}

LaunchFile write_grouped_file(const std::filesystem::path& path, const std::string& stamp) {
  int file_id = 0;
  int group_id = 0;
  int dimension_ids[3] = {};
  int field_id = 0;
  int label_id = 0;
  require_success(nc_create(path.c_str(), NC_NETCDF4, &file_id));
  require_success(nc_def_dim(file_id, "time", NC_UNLIMITED, &dimension_ids[0]));
  require_success(nc_def_grp(file_id, "ocean", &group_id));
  require_success(nc_def_dim(group_id, "y", 701, &dimension_ids[1]));
  require_success(nc_def_dim(group_id, "x", 803, &dimension_ids[2]));
  require_success(nc_def_var(group_id, "field", NC_FLOAT, 3, dimension_ids, &field_id));
  const size_t chunk_shape[] = {1, 100, 300};
  require_success(nc_def_var_chunking(group_id, field_id, NC_CHUNKED, chunk_shape));
  require_success(nc_def_var_deflate(group_id, field_id, 1, 1, 1));
  require_success(nc_def_var_fletcher32(group_id, field_id, 1));
  require_success(nc_def_var_endian(group_id, field_id, NC_ENDIAN_BIG));
  require_success(nc_put_att_text(group_id, field_id, "history", stamp.size(), stamp.data()));
  require_success(nc_put_att_text(group_id, NC_GLOBAL, "uuid", stamp.size(), stamp.data()));
  require_success(nc_def_var(file_id, "label", NC_STRING, 1, dimension_ids, &label_id));
  const size_t start[] = {0, 0, 0};
  const size_t count[] = {2, 701, 803};
  std::vector<float> values(2 * 701 * 803);
  std::iota(values.begin(), values.end(), 0.0F);
  require_success(nc_put_vara_float(group_id, field_id, start, count, values.data()));
  const char* labels[] = {"", "second"};
  require_success(nc_put_vara_string(file_id, label_id, start, count, labels));
  require_success(nc_close(file_id));
  return {"grouped.nc", path};
}

TEST_F(CanonicalFileTest, KeepsGroupsStringsAndCompression) {
  const LaunchFile file = write_grouped_file(get_path("a"), "9:59");
  const LaunchFile other = write_grouped_file(get_path("b"), "10:00:00 tomorrow");
  const std::string bytes = read_canonical_content(file);
  EXPECT_EQ(*compare_states({&file, 1}, {&other, 1}, {}), "");
  EXPECT_LT(bytes.size(), file_size(other.path) * 1.1);
  EXPECT_TRUE(read_canonical_content(other) == bytes);
}

TEST_F(CanonicalFileTest, OnlyEarlierModelVersionsUseTheLibraryEncoder) {
  LaunchFile file = write_grouped_file(get_path("a"), "9:59");
  LaunchFile other = write_grouped_file(get_path("b"), "10:00:00 tomorrow");
  file.uses_library_encoder = other.uses_library_encoder = true;
  const std::string bytes = read_canonical_content(file);
  EXPECT_NE(bytes.find("hdf5="), std::string::npos);
  EXPECT_TRUE(read_canonical_content(other) == bytes);
  other.uses_library_encoder = false;
  EXPECT_EQ(read_canonical_content(other).find("hdf5="), std::string::npos);
  EXPECT_EQ(*compare_states({&file, 1}, {&other, 1}, {}), "");
}

TEST_F(CanonicalFileTest, VerificationFindsEachDifferenceOfACopy) {
  const SeriesContent content{{1, 2}, {3, 4}, 5, {{"title", "a"}}, -1.0, NC_NETCDF4};
  const LaunchFile file = write_series_file(get_path("a"), content);
  const auto is_verified = [&](const std::function<void(SeriesContent&)>& change) {
    SeriesContent other = content;
    change(other);
    return *has_equal_content(file, **NetcdfFile::open(file),
                              write_series_file(get_path("b"), other),
                              [](const std::string& name) { return name == "history"; });
  };
  EXPECT_TRUE(is_verified([](SeriesContent& other) { other.attributes["history"] = "now"; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.attributes["title"] = "b"; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.temperatures[1] += 1e-15; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.step_count = 6; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.fill_value = -2; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.times.pop_back(); }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.time_name = "date"; }));
  EXPECT_FALSE(is_verified([](SeriesContent& other) { other.mode |= NC_CLASSIC_MODEL; }));
}

// HDF5 stores such a variable under another name than the dimension's.
TEST_F(CanonicalFileTest, KeepsAVariableThatHasTheNameOfAnotherDimension) {
  const LaunchFile file{"a", get_path("a")};
  int file_id = 0;
  int dimension_id = 0;
  int variable_id = 0;
  require_success(nc_create(file.path.c_str(), NC_NETCDF4, &file_id));
  require_success(nc_def_dim(file_id, "depth", 37, &dimension_id));
  require_success(nc_def_dim(file_id, "time", NC_UNLIMITED, &dimension_id));
  require_success(nc_def_var(file_id, "depth", NC_DOUBLE, 1, &dimension_id, &variable_id));
  const size_t index = 2;
  double value = 1.5;
  require_success(nc_put_var1_double(file_id, variable_id, &index, &value));
  require_success(nc_close(file_id));
  EXPECT_EQ(get_error_message(validate_state_file(file, {{"depth", 1.5}})), "");
  read_canonical_content(file);

  size_t record_count = 0;
  require_success(nc_open(file.path.c_str(), NC_NOWRITE, &file_id));
  require_success(nc_inq_dimlen(file_id, dimension_id, &record_count));
  require_success(nc_get_var1_double(file_id, variable_id, &index, &(value = 0)));
  require_success(nc_close(file_id));
  EXPECT_EQ(record_count, 3);
  EXPECT_EQ(value, 1.5);
}

TEST_F(CanonicalFileTest, LeavesOtherFilesUnchanged) {
  for (const char* content : {"", "CDF", "history = Friday\n"}) {
    EXPECT_EQ(read_canonical_content(write_text_file(get_path("a"), content)), content);
  }
}

// Has a dimension scale and a dataset of `type`, but nothing that only NetCDF writes.
LaunchFile write_file_with_a_scale(const std::filesystem::path& path, hid_t type) {
  const hid_t file = H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  const hsize_t length = 1;
  const hid_t space = H5Screate_simple(1, &length, nullptr);
  H5Dclose(H5Dcreate2(file, "heat", type, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
  const hid_t scale =
      H5Dcreate2(file, "x", H5T_IEEE_F64LE, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
  const hid_t text_type = H5Tcopy(H5T_C_S1);
  const hid_t scalar = H5Screate(H5S_SCALAR);
  for (const auto& [name, text] : {std::pair("CLASS", "DIMENSION_SCALE"), std::pair("NAME", "x")}) {
    H5Tset_size(text_type, std::strlen(text) + 1);
    const hid_t attribute = H5Acreate2(scale, name, text_type, scalar, H5P_DEFAULT, H5P_DEFAULT);
    H5Awrite(attribute, text_type, text);
    H5Aclose(attribute);
  }
  for (const hid_t id : {scalar, text_type, scale, space, file}) H5Idec_ref(id);
  return {.name = "restart.h5", .path = path};
}

TEST_F(CanonicalFileTest, ConvertsTheHdf5OfAStoredProblemOnlyIfNothingIsLost) {
  LaunchFile file = write_file_with_a_scale(get_path("a"), H5T_IEEE_F64LE);
  EXPECT_EQ(read_canonical_content(file).find("_NCProperties"), std::string::npos);
  file.converts_hdf5 = true;
  EXPECT_NE(read_canonical_content(file).find("_NCProperties"), std::string::npos);
  write_file_with_a_scale(file.path, H5T_STD_B8LE);
  const std::string bytes = read_content(file);
  EXPECT_TRUE(read_canonical_content(file) == bytes);
  file.drops_hdf5_objects = true;
  EXPECT_NE(read_canonical_content(file).find("_NCProperties"), std::string::npos);
}

TEST_F(CanonicalFileTest, DoesNotReadTheFilesThatAnHdf5FileNames) {
  const LaunchFile outside = write_text_file(get_path("outside"), "outside text");
  const LaunchFile file = write_series_file(get_path("a"), {.mode = NC_NETCDF4});
  const hid_t root = H5Fopen(file.path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT);
  const hsize_t size_bytes = 12;
  const hid_t space = H5Screate_simple(1, &size_bytes, nullptr);
  const hid_t properties = H5Pcreate(H5P_DATASET_CREATE);
  H5Pset_external(properties, outside.path.c_str(), 0, size_bytes);
  ASSERT_GE(H5Dclose(H5Dcreate2(root, "external", H5T_NATIVE_UCHAR, space, H5P_DEFAULT, properties,
                                H5P_DEFAULT)),
            0);
  H5Pclose(properties);
  H5Sclose(space);
  H5Fclose(root);
  const std::string bytes = read_content(file);
  EXPECT_TRUE(read_canonical_content(file) == bytes);
}

void add_attribute(hid_t root, const char* owner, const char* name, hid_t type, int rank) {
  const hsize_t shape[] = {2, 2};
  const hid_t space = H5Screate_simple(rank, shape, nullptr);
  EXPECT_GE(H5Aclose(H5Acreate_by_name(root, owner, name, type, space, H5P_DEFAULT, H5P_DEFAULT,
                                       H5P_DEFAULT)),
            0);
  H5Sclose(space);
}

void add_scalar_dataset(hid_t root, hid_t type) {
  const hid_t space = H5Screate(H5S_SCALAR);
  EXPECT_GE(H5Dclose(H5Dcreate2(root, "extra", type, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)),
            0);
  H5Sclose(space);
}

TEST_F(CanonicalFileTest, LeavesAFileUnchangedWhoseCopyWouldLackAnObject) {
  const std::function<void(hid_t)> additions[] = {
      [](hid_t root) {
        const hid_t type = H5Tcreate(H5T_COMPOUND, 16);
        H5Tinsert(type, "r", 0, H5T_NATIVE_DOUBLE);
        H5Tinsert(type, "i", 8, H5T_NATIVE_DOUBLE);
        add_scalar_dataset(root, type);
        H5Tclose(type);
      },
      [](hid_t root) { add_scalar_dataset(root, H5T_NATIVE_LDOUBLE); },
      [](hid_t root) { add_attribute(root, ".", "matrix", H5T_NATIVE_INT, 2); },
      [](hid_t root) { add_attribute(root, "temperature", "NAME", H5T_NATIVE_INT, 1); },
      [](hid_t root) { H5Lcreate_hard(root, "/", root, "cycle", H5P_DEFAULT, H5P_DEFAULT); },
  };
  for (const std::function<void(hid_t)>& add_object : additions) {
    LaunchFile file = write_series_file(
        get_path("a"), {{1}, {2}, 0, {{"history", "Friday"}}, std::nullopt, NC_NETCDF4});
    const hid_t root = H5Fopen(file.path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT);
    add_object(root);
    H5Fclose(root);
    const std::string bytes = read_content(file);
    const ptrdiff_t index = &add_object - additions;
    file.uses_library_encoder = true;
    EXPECT_TRUE(read_canonical_content(file) == bytes) << index;
    // Only NetCDF hides the attribute NAME.
    file.uses_library_encoder = false;
    const std::string copy = read_canonical_content(file);
    EXPECT_EQ(copy == bytes, index != 3) << index;
    EXPECT_EQ(copy.find("Friday") == std::string::npos, index == 3) << index;
  }
}

TEST_F(CanonicalFileTest, ReportsAFailedWriteInsteadOfChoosingAnotherLayout) {
  LaunchFile file = write_grouped_file(get_path("a"), "9:59");
  const auto copy_with_one_failed_write = [&] {
    static rlimit original_limit;
    getrlimit(RLIMIT_FSIZE, &original_limit);
    const rlimit limit{file_size(file.path) / 2, original_limit.rlim_max};
    std::signal(SIGXFSZ, [](int) { setrlimit(RLIMIT_FSIZE, &original_limit); });
    setrlimit(RLIMIT_FSIZE, &limit);
    std::_Exit(canonicalize_file(file, {}) ? 0 : 1);
  };
  for (const bool uses_library_encoder : {false, true}) {
    file.uses_library_encoder = uses_library_encoder;
    // HDF5 does not recover from it.
    EXPECT_EXIT(copy_with_one_failed_write(), testing::ExitedWithCode(1), "");
  }
}

}  // namespace
}  // namespace parareal::restart
