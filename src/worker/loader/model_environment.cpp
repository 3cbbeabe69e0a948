#include "worker/loader/model_environment.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "common/file.h"
#include "ocean_heat/ocean_heat.h"

namespace parareal {

void set_model_environment(ThreadVariables thread_variables) {
  // With these, a launcher takes the whole Slurm allocation for its own, and a program takes itself
  // for a rank of the job step that started the node.
  for (const char* name : {"SLURM_JOBID", "SLURM_JOB_ID", "SLURM_STEPID", "SLURM_STEP_ID",
                           "SLURM_NODELIST", "SLURM_JOB_NODELIST", "PMI_FD", "PMI_PORT",
                           "PMI_JOBID", "PMI_RANK", "PMI_SIZE", "PMIX_NAMESPACE", "PMIX_RANK"}) {
    unsetenv(name);
  }
  // Each runtime binds from the first core on, and so puts concurrent solves on the same cores.
  for (const char* name : {"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"})
    unsetenv(name);
  setenv("OMPI_MCA_hwloc_base_binding_policy", "none", /*replace=*/1);     // Open MPI 4.
  setenv("PRTE_MCA_hwloc_default_binding_policy", "none", /*replace=*/1);  // Open MPI 5.
  setenv("HYDRA_BINDING", "none", /*replace=*/1);                          // MPICH.
  setenv("I_MPI_PIN", "0", /*replace=*/1);
  // Open MPI counts cores, whereas a solve slot may be a hardware thread.
  setenv("OMPI_MCA_rmaps_base_oversubscribe", "1", /*replace=*/0);
  setenv("PRTE_MCA_rmaps_default_mapping_policy", ":oversubscribe", /*replace=*/0);
  if (thread_variables == ThreadVariables::kInherited) {
    setenv("OMP_NUM_THREADS", "1", /*replace=*/0);
    return;
  }
  // The bits of a reduction depend on the threads, so only the job may choose them.
  setenv("OMP_NUM_THREADS", "1", /*replace=*/1);
  for (const char* name :
       {"OMP_DYNAMIC", "OMP_THREAD_LIMIT", "OMP_NESTED", "OMP_MAX_ACTIVE_LEVELS", "OMP_SCHEDULE",
        "OPENBLAS_NUM_THREADS", "OPENBLAS_DEFAULT_NUM_THREADS", "GOTO_NUM_THREADS",
        "MKL_DOMAIN_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS"}) {
    unsetenv(name);
  }
}

std::filesystem::path get_temporary_root() {
  const char* directory = std::getenv("TMPDIR");
  // A forked process keeps the first value, so no model's directory lies within another's.
  static const std::filesystem::path root =
      std::filesystem::absolute(directory != nullptr && *directory != '\0' ? directory : "/tmp");
  return root;
}

bool needs_temporary_directories(std::string_view model_name) {
  return model_name != ocean_heat::get_model().name;
}

Result<void> create_temporary_directory(const std::filesystem::path& directory) {
  if (mkdir(directory.c_str(), S_IRWXU) == 0) return {};
  return make_errno_error("create the model's TMPDIR", directory);
}

void use_temporary_directories(const std::filesystem::path& directory) {
  setenv("TMPDIR", directory.c_str(), /*replace=*/1);
  const std::filesystem::path shared_memory_path = get_shared_memory_path(directory);
  // MPI gives its files unique names, so its default directory is safe to share.
  if (mkdir(shared_memory_path.c_str(), S_IRWXU) != 0) return;
  for (const char* name :
       {"OMPI_MCA_btl_vader_backing_directory", "OMPI_MCA_btl_sm_backing_directory",
        "OMPI_MCA_osc_sm_backing_directory", "OMPI_MCA_osc_rdma_backing_directory"}) {
    setenv(name, shared_memory_path.c_str(), /*replace=*/1);
  }
}

// Other users can create any name in a shared parent.
void remove_temporary_directories(const std::filesystem::path& directory) {
  for (const std::filesystem::path& path : {get_shared_memory_path(directory), directory}) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0 || status.st_uid != geteuid()) continue;
    std::error_code ignored_error;
    std::filesystem::remove_all(path, ignored_error);
  }
}

}  // namespace parareal
