// Drives the unmodified executable aquifer-solver through its restart file. Each solve runs in a
// temporary directory of its own.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier): glibc's switch for dladdr.
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <parareal/model.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

// A fine step is 1 hour. The solver is monotone for steps of up to 123 hours.
enum { kCellCount = 64, kMaxCoarseStepHours = 24 };

static char solver_path[PATH_MAX];
static double step_rounding_bound;

// The bundle has the executable beside this library.
static bool find_solver(void) {
  Dl_info library;
  if (dladdr(solver_path, &library) == 0) return false;
  char* library_path = realpath(library.dli_fname, NULL);
  if (library_path == NULL) return false;
  *strrchr(library_path, '/') = '\0';
  const int length = snprintf(solver_path, PATH_MAX, "%s/aquifer-solver", library_path);
  free(library_path);
  return length < PATH_MAX && access(solver_path, X_OK) == 0;
}

static bool write_restart(const char* path, double time_hours, const double* state) {
  FILE* file = fopen(path, "wb");
  if (file == NULL) return false;
  const bool is_written = fwrite(&time_hours, sizeof(double), 1, file) == 1 &&
                          fwrite(state, sizeof(double), kCellCount, file) == kCellCount;
  return fclose(file) == 0 && is_written;
}

static bool read_restart(const char* path, double* state) {
  FILE* file = fopen(path, "rb");
  if (file == NULL) return false;
  const bool is_read = fseek(file, sizeof(double), SEEK_SET) == 0 &&
                       fread(state, sizeof(double), kCellCount, file) == kCellCount;
  return fclose(file) == 0 && is_read;
}

static bool execute_solver(const char* directory, double step_hours, int64_t step_count) {
  char step_text[32], count_text[32];
  snprintf(step_text, sizeof(step_text), "%.17g", step_hours);
  snprintf(count_text, sizeof(count_text), "%lld", (long long)step_count);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) {
    // The solver must not outlive a worker that the node kills.
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && chdir(directory) == 0) {
      execl(solver_path, solver_path, step_text, count_text, (char*)NULL);
    }
    _exit(127);
  }
  if (child < 0) return false;
  int status = 0;
  while (waitpid(child, &status, 0) < 0) {
    if (errno != EINTR) return false;
  }
  return WIFEXITED(status) && WEXITSTATUS(status) == 0;
}

// Starts cold if `input` is NULL.
//
// A failure may be a full disk or a killed solver, so its status is not PARAREAL_REJECTED, and the
// service retries the solve.
static int32_t run_solver(const double* input, int64_t first_step_index, double step_hours,
                          int64_t step_count, double* output) {
  const char* temporary_root = getenv("TMPDIR");
  char directory[PATH_MAX], restart_path[PATH_MAX + 16];
  snprintf(directory, sizeof(directory), "%s/aquifer-XXXXXX",
           temporary_root != NULL ? temporary_root : "/tmp");
  bool is_solved = false;
  if (mkdtemp(directory) != NULL) {
    snprintf(restart_path, sizeof(restart_path), "%s/restart.bin", directory);
    is_solved = (input == NULL || write_restart(restart_path, (double)first_step_index, input)) &&
                execute_solver(directory, step_hours, step_count) &&
                read_restart(restart_path, output);
    unlink(restart_path);
    rmdir(directory);
  }
  if (!is_solved) {
    fprintf(stderr, "cannot run %s in %s\n", solver_path, directory);
    return 1;
  }
  return 0;
}

static int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** self) {
  if (!find_solver()) {
    config->report_error(config, "the executable aquifer-solver is missing beside aquifer.so");
    return 1;
  }
  info->value_count = kCellCount;
  info->minimum_value = 9 - config->tolerance;
  info->maximum_value = 21 + config->tolerance;
  info->step_duration_s = 3600;
  info->coarse_solver_count = 1;
  info->coarse_solvers[0] =
      (PararealCoarseSolver){.name = "daily", .relative_cost = 1.0 / kMaxCoarseStepHours};
  // The last addition rounds by 2^-53 of a head. The increment is under 2% of maximum_value, and
  // its terms round 5 times.
  step_rounding_bound = 2e-16 * info->maximum_value;
  return 0;
}

static int32_t write_initial_state(void* self, double* state) {
  return run_solver(NULL, 0, 1, 0, state);
}

static int32_t advance_fine(void* self, double* state, int64_t first, int64_t count) {
  return run_solver(state, first, 1, count, state);
}

// The same executable with a longer step.
static int32_t advance_coarse(void* self, int32_t solver_index, double* state, int64_t first,
                              int64_t count, double* work) {
  const int64_t coarse_count = count / kMaxCoarseStepHours + 1;
  *work = (double)coarse_count;
  return run_solver(state, first, (double)count / (double)coarse_count, coarse_count, state);
}

// A step replaces each head by a weighted mean of heads, so it never increases a difference.
static int32_t get_error_bounds(void* self, int64_t first, int64_t count, double* lipschitz_bound,
                                double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 2 * (double)count * step_rounding_bound;
  return 0;
}

const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {.abi_version = PARAREAL_MODEL_ABI_VERSION,
                                      .name = "aquifer",
                                      .version = "1",  // Covers the executable too.
                                      .create = create_model,
                                      .write_initial_state = write_initial_state,
                                      .advance_fine = advance_fine,
                                      .advance_coarse = advance_coarse,
                                      .get_error_bounds = get_error_bounds};
  return &model;
}
