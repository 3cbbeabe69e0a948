// The files that one launch of a command model has produced.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::restart {

// The file of a state that lists its carried files. No launch gets it.
inline constexpr const char* kCarriedFileListName = ".parareal_carried";

// The last values of NetCDF variables, by name.
using ExpectedValues = std::multimap<std::string, double>;

// The records of all NetCDF variables of a file at one time.
struct RecordSummary {
  double time = 0;
  std::string digest{};  // Empty if the file has no record with a time.
};

// What an output holds. A comparison of one file is evidence only for files that hold the same.
struct ContentSummary {
  // Empty unless it is NetCDF. A digest of the attributes' names, and of which variables have a
  // value other than the fill value.
  std::string layout{};
  int64_t size = 0;  // In the records of all variables, in lines of text, or else in bytes.
  RecordSummary first_record{};
  RecordSummary last_record{};
};

// What the first value of an output's record coordinate is, if a restart repeats it.
enum class CoordinateRole { kUnknown, kTime, kConstant };

struct LaunchFile {
  std::string name;            // Relative to the launch's directory. It appears in messages.
  std::filesystem::path path;  // A regular file, not a link, that no process writes any more.
  std::string type{};          // Such as ">f8", if the job declares one.

  // Of an output.
  std::vector<std::string> patterns{};  // The unrendered entries of model.outputs that match.
  std::string kind{};                   // As assign_output_kinds sets it.
  int64_t start_step = 0;               // Of its launch.
  ContentSummary content{};
  CoordinateRole coordinate_role = CoordinateRole::kUnknown;

  // Of a restart file.
  ExpectedValues expected_values{};
  bool is_carried = false;  // An earlier launch has written it.

  // As in release 0.5.0, HDF5 that NetCDF has not written gets a canonical copy too, if complete.
  bool converts_hdf5 = false;
  bool drops_hdf5_objects = false;  // Even if the copy is incomplete.
  // As in earlier model versions, the host's libraries write the canonical copy of NetCDF-4.
  bool uses_library_encoder = false;
};

struct LaunchFiles {
  std::vector<LaunchFile> state;
  std::vector<LaunchFile> outputs;
  std::map<std::string, bool> start_files{};  // Whether each file of the start state is carried.
  // Of the restart files that it got with one time, the latest: those that the preceding launch has
  // written, or without a start state those of model.directory.
  int newest_start_file_count = 0;
};

using NamePredicate = std::function<bool(const std::string& name)>;

// How a launch of a check departs from those of the job's slices.
struct StateOverrides {
  NamePredicate is_omitted{};  // Selects files of the start state that the launch does not get.
  bool carries_files = false;  // Even if the problem's states have only the written files.
  // The model may be unable to run it. If it takes far longer than the slice, it fails early.
  bool is_probe = false;
  bool drops_hdf5_objects = false;  // As in LaunchFile.
  // With 1 or -1, the times of the newest start files rise or fall with their names.
  int time_direction = 0;
  // Selects the file of a rule that reads one, since a launch of several slices may write more.
  NamePredicate is_final{};
};

struct LaunchRequest {
  int64_t start_step;
  int64_t end_step;
  // Its state is the start state, and must remain unchanged. Null for the stored state of
  // `start_step`, which is the start of the run or of the task's slice.
  const LaunchFiles* previous;
  std::filesystem::path directory;  // Exists and is empty. The result's files must be under it.
  std::string time_zone;            // Unless it is empty or the job sets TZ, the value of TZ.
  StateOverrides overrides{};
};

// Runs the model once, and returns files that a FileInspector has prepared.
using LaunchFunction = std::function<Result<LaunchFiles>(const LaunchRequest&)>;

}  // namespace parareal::restart
