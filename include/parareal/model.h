/* The C interface between parareal and a time-stepping model.
 *
 * A model advances a flat array of doubles. The service owns vector arithmetic, norms,
 * serialization and scheduling. A process holds at most one instance and calls it from one
 * thread, so a model may keep global state. Functions that return int32_t return 0 on success, and
 * see PARAREAL_REJECTED for failures. Optional functions may be NULL. model.f90 mirrors these
 * structures for Fortran. */
#ifndef PARAREAL_MODEL_H
#define PARAREAL_MODEL_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* A version only appends members to the structures of the last one. The service loads all. */
#define PARAREAL_MODEL_ABI_VERSION 4
/* Since version 4. The status with which a function declares that its arguments fail on every
 * machine, as if a solver diverges or a mass is negative. The run goes on without that value if it
 * can. Any other nonzero status, a non-finite value in an output state and a crash may be faults of
 * the machine: the call is repeated in new processes and on other nodes, and finally fails the run.
 */
#define PARAREAL_REJECTED 0x52454A
#define PARAREAL_MAX_RANK 4
#define PARAREAL_MAX_COARSE_SOLVER_COUNT 8
#define PARAREAL_MAX_ACCURACY_LEVEL_COUNT 16
/* The `solver_index` with which `advance_tile` selects the fine solver. */
#define PARAREAL_FINE_SOLVER_INDEX (-1)
/* The work of one pass of vector algebra over a full state, in fine steps. */
#define PARAREAL_ALGEBRA_PASS_WORK (3.0 / 270.0)

/* A row-major array: the last dimension varies fastest. */
typedef struct PararealArray {
  const double* values;
  int32_t rank;
  int64_t shape[PARAREAL_MAX_RANK];
} PararealArray;

/* The job's [model] table, valid during `create`.
 *
 * A getter returns its default if `key` is absent. If the value has the wrong type or lies outside
 * [minimum, maximum], the getter returns its default and the service refuses the job with a message
 * that names the key. The service also refuses a job that has a key or input that no getter read.
 */
typedef struct PararealConfig PararealConfig;
struct PararealConfig {
  void* host;         /* Reserved for the service. */
  int64_t step_count; /* The run ends at this step index. A continued run starts after 0. */
  double tolerance;   /* The job's, times the largest scale of a variable if that exceeds 1. */

  double (*get_number)(const PararealConfig* config, const char* key, double default_value,
                       double minimum, double maximum);
  int64_t (*get_integer)(const PararealConfig* config, const char* key, int64_t default_value,
                         int64_t minimum, int64_t maximum);
  int32_t (*get_boolean)(const PararealConfig* config, const char* key, int32_t default_value);
  /* `values` holds `count` defaults on entry and the job's values on return. */
  void (*get_integers)(const PararealConfig* config, const char* key, int64_t* values,
                       int32_t count, int64_t minimum, int64_t maximum);
  const char* (*get_text)(const PararealConfig* config, const char* key, const char* default_value);
  /* Returns the input array `name`, or NULL if the job has none. The input "initial_state" of a
   * continued run replaces `write_initial_state`; read it if the range of values depends on it. */
  const PararealArray* (*get_input)(const PararealConfig* config, const char* name);
  /* Refuses the job. `message` names the key, its value and the allowed range. */
  void (*report_error)(const PararealConfig* config, const char* message);

  int32_t slots_per_solve;  /* The job's key of that name, or 0 if the model may choose. */
  int64_t first_step_index; /* The run starts at this step index. */

  /* Returns the scale of the state variable `name`: the largest power of two whose product with
   * the job's tolerance is at most tolerances.NAME, or 1 without that key. Every max norm in this
   * file divides each variable by its scale. By calling this function, the model declares that its
   * error bounds hold with that scale; the service refuses tolerances.NAME otherwise. */
  double (*get_variable_scale)(const PararealConfig* config, const char* name);

  /* Returns the number of values of input `name`, or 0 if the job has none, and copies them to
   * `values` unless that is NULL. Both members stay valid until `destroy`, so that a model can load
   * a large input when a solve needs it. */
  int64_t (*read_input)(void* input_store, const char* name, double* values);
  void* input_store;

  /* Since version 4, and valid until `destroy`. They serve inputs of any size, and are the only
   * access to a series: an input that is stored in parts, which a node fetches when it needs them.
   * If one of the last two fails, so does the model's call, whatever that returns. */

  /* Returns the rank of input `name`, or 0 if the job has none, and stores that many extents. */
  int32_t (*get_input_shape)(void* input_store, const char* name, int64_t shape[PARAREAL_MAX_RANK]);
  /* Copies a range of the row-major array to `values`, and returns 0 on success. Call it only in
   * `write_initial_state` and the three `advance_` functions. */
  int32_t (*read_input_range)(void* input_store, const char* name, int64_t first_value_index,
                              int64_t value_count, double* values);
  /* Optional; it affects only the speed. Declares that record k, which is element k of the first
   * dimension, is read only for steps in [first_step_indexes[k], end_step_indexes[k]). Both arrays
   * ascend. A node then fetches a solve's records in advance, and no others. Returns 0 on success.
   */
  int32_t (*declare_record_steps)(void* input_store, const char* name,
                                  const int64_t* first_step_indexes,
                                  const int64_t* end_step_indexes);
};

typedef struct PararealCoarseSolver {
  const char* name;
  /* Approximate cost relative to the fine solver over the same steps. */
  double relative_cost;
  /* 0 if the solver advances the full state. Otherwise the number of values in its own smaller
   * state, which `restrict_state` and `prolong_state` convert from and to the full state. */
  int64_t reduced_value_count;
} PararealCoarseSolver;

/* How `advance_tile` splits the state, a row-major array [shape[0]][shape[1]][shape[2]][shape[3]].
 * The service splits dimensions 1 and 2, called y and x; every pair below is {y, x}. A column is
 * the values of one (y, x). A shape of zeros means that this instance cannot be split. */
typedef struct PararealTiling {
  int64_t shape[PARAREAL_MAX_RANK];
  int64_t min_tile_size[2];   /* 0 means 1. The dimension's size forbids splitting it. */
  int64_t alignment[2];       /* Every tile begins at a multiple of it. 0 means 1. */
  const double* column_costs; /* [y][x], each >= 0; outlives the instance. NULL means equal. */
  /* Nonzero for each coarse solver that `advance_tile` supports. None may have a reduced state. */
  int32_t can_split_coarse_solver[PARAREAL_MAX_COARSE_SOLVER_COUNT];
} PararealTiling;

/* Filled by `create`; zero on entry. Strings must outlive the instance. */
typedef struct PararealModelInfo {
  int64_t value_count; /* Doubles in one state. Required. */
  /* The states for which `get_error_bounds` holds: the serial trajectory at every step, widened by
   * `config->tolerance`. Both 0 means every finite state. */
  double minimum_value;
  double maximum_value;
  /* In order of preference: solver 0 is the default. */
  int32_t coarse_solver_count;
  PararealCoarseSolver coarse_solvers[PARAREAL_MAX_COARSE_SOLVER_COUNT];
  double step_duration_s; /* Model time per fine step; 0 labels output with step indexes. */
  /* 0, or a coarse solver that replaces each slice's first fine solve. It runs in parallel, off the
   * chain. It pays if it differs from the fine solver by less than tolerance / slices, so that one
   * fine solve per slice suffices. */
  int32_t middle_solver_index;
  /* The full-state solver with which the latency schedule relaxes all slices at once, about 15
   * times. The slice on which it is slowest sets the pace. */
  int32_t relaxation_solver_index;
  PararealTiling tiling;
  /* Further full-state coarse solvers, from the most accurate to the cheapest, among which a run
   * chooses from its measured errors. Level i has the solver index coarse_solver_count + i. They
   * require `estimate_coarse`, and `advance_tile` must support them if the model has it. */
  int32_t accuracy_level_count;
  /* The threads or MPI ranks that each solve uses, for which the service reserves as many slots of
   * one node. 0 means the job's number, or 1. A run keeps its number, which may affect the bits.
   * Solves of several slots are never split into tiles. */
  int32_t slots_per_solve;
  /* Nonzero if no forcing varies within a day. The means of a job without output.sampling then
   * take one sample a day instead of one per step. */
  int32_t permits_daily_sampling;
  /* Since version 4. The CPU time of a coarse solve over that of as many fine steps as its `*work`;
   * 0 means 1. It enters the limit on the work ratio of a model that can be split, and so the
   * choice of its method. It must not depend on the machine. */
  double coarse_time_factor;
} PararealModelInfo;

/* Several fields with the role STATE divide the state into consecutive variables, in the order of
 * their description. A mask or an integral then belongs to the last variable described before it.
 */
typedef enum PararealFieldRole {
  PARAREAL_FIELD_STATE = 0,      /* Names and shapes the state; `array.values` is NULL. */
  PARAREAL_FIELD_COORDINATE = 1, /* One-dimensional, named after its dimension. */
  PARAREAL_FIELD_MASK = 2,       /* Shaped as the state: 1 where a value is defined, else 0. */
  PARAREAL_FIELD_INTEGRAL = 3,   /* Weights; the output holds sum(weight * state) per time. */
  /* [n][2]: the limits of the cells of the coordinate that its first dimension names. */
  PARAREAL_FIELD_BOUNDS = 4,
  PARAREAL_FIELD_CELL_AREA = 5, /* Along the state's horizontal dimensions. */
  /* One value: the time of step index 0, in `units` "seconds since DATE" of the noleap calendar. */
  PARAREAL_FIELD_START_TIME = 6,
  /* As STATE, for a variable that the solvers compute from the others and never read. */
  PARAREAL_FIELD_DERIVED_STATE = 7
} PararealFieldRole;

/* Metadata for NetCDF output. `units` and `standard_name` follow CF and may be NULL. */
typedef struct PararealField {
  PararealFieldRole role;
  const char* name;
  const char* units;
  const char* standard_name;
  const char* dimension_names[PARAREAL_MAX_RANK];
  PararealArray array;
} PararealField;

typedef void (*PararealFieldCallback)(void* host, const PararealField* field);

/* A rectangle of columns: the half-open ranges of y and x. */
typedef struct PararealTile {
  int64_t begin[2];
  int64_t end[2];
} PararealTile;

/* One exchange of the columns around each member's tile. The first three members are equal on all
 * members of the gang. Halo columns beyond the end of a dimension that is not periodic are left
 * unchanged. */
typedef struct PararealHalo {
  int64_t depth[2]; /* Columns on each side. It may exceed the size of any tile. */
  int32_t is_periodic[2];
  int32_t omits_corners; /* Nonzero leaves out the columns beyond the tile in both y and x. */

  /* The tile with its halo: [outer_count][height + 2 depth[0]][width + 2 depth[1]][inner_count]. */
  double* values;
  int64_t outer_count;
  int64_t inner_count;

  /* With `values` NULL, these convert between the model's own memory layout and a buffer that is
   * aligned for doubles. `get_packed_size` gives the bytes of a region within any member's tile,
   * and the same on its sender and receiver; a region of 0 bytes is skipped. `pack_region` gets a
   * region of the member's tile. `unpack_region` gets one of its halo, whose indexes lie outside
   * the state where a periodic dimension wraps around. */
  void* context;
  int64_t (*get_packed_size)(void* context, const PararealTile* region);
  void (*pack_region)(void* context, const PararealTile* region, void* buffer);
  void (*unpack_region)(void* context, const PararealTile* region, const void* buffer);
} PararealHalo;

typedef enum PararealReduction {
  PARAREAL_REDUCE_MAX = 0,
  PARAREAL_REDUCE_SUM = 1 /* Modulo 2^64. */
} PararealReduction;

/* The processes that compute one solve together, each on one tile. Valid during `advance_tile`.
 * Each function takes `host` first. A nonzero result means that the solve is abandoned, and
 * `advance_tile` must return nonzero too. The instance may be used again afterwards. */
typedef struct PararealGang {
  void* host;
  int64_t layout_id; /* Positive, and equal while `tiles` and `member_index` are: a cache key. */
  int32_t member_index;
  int32_t member_count;
  const PararealTile* tiles; /* [member_count]. None is empty, and they partition the columns. */

  /* Measured times from which to choose a halo depth; 0 if unknown. They are equal on all members,
   * differ between calls, and must not affect the result. */
  double step_time_s;        /* One fine step of the whole state on one slot. */
  double exchange_latency_s; /* One exchange of empty messages. */
  double byte_time_s;        /* What each byte that a member sends adds to that. */

  /* Call it after each phase of computation, before the next message, with the cell updates that
   * this member has computed in it, redundant and discarded ones included, divided by those of one
   * fine step of the whole state. The job's artificial cost elapses in this call. */
  int32_t (*report_work)(void* host, double work);

  /* Collective. `start_halo_exchange` copies and sends the tile's columns that other members need,
   * and `finish_halo_exchange` waits for the halo and writes it. In between, the member may compute
   * on its tile and start further exchanges, which it finishes in the same order, but may call none
   * of the three functions below. */
  int32_t (*start_halo_exchange)(void* host, const PararealHalo* halo);
  int32_t (*finish_halo_exchange)(void* host, const PararealHalo* halo);

  /* Collective; replaces `values` on every member. Integers only, so that the result does not
   * depend on the layout. */
  int32_t (*reduce_integers)(void* host, PararealReduction reduction, int64_t* values,
                             int32_t count);
  /* Copies `data` for another member and returns at once. Messages between two members stay in
   * order. */
  int32_t (*send_message)(void* host, int32_t member_index, const void* data, int64_t size_bytes);
  /* Waits for that member's next message, which must have `size_bytes`. */
  int32_t (*receive_message)(void* host, int32_t member_index, void* data, int64_t size_bytes);

  /* Since version 3. Sets `has_arrived` to whether `finish_halo_exchange` would now return without
   * waiting. The answer depends on timing, and must not affect the result. */
  int32_t (*poll_halo_exchange)(void* host, const PararealHalo* halo, int32_t* has_arrived);
} PararealGang;

typedef struct PararealModel {
  int32_t abi_version; /* PARAREAL_MODEL_ABI_VERSION */
  const char* name;
  /* Change it whenever the initial state, the fine solver or the error bounds change for any stored
   * job. Only this version can verify such a run or regenerate its steps. */
  const char* version;

  /* Reads `config`, fills `info` and stores any instance data in `*instance`. */
  int32_t (*create)(const PararealConfig* config, PararealModelInfo* info, void** instance);
  void (*destroy)(void* instance); /* Optional. */
  int32_t (*write_initial_state)(void* instance, double* state);

  /* Advances `state` in place by `step_count` fine steps from `first_step_index`. Equal inputs
   * must give bitwise-equal output, and so must any split of the steps into several calls. */
  int32_t (*advance_fine)(void* instance, double* state, int64_t first_step_index,
                          int64_t step_count);

  /* Optional. Approximates `advance_fine` deterministically with coarse solver `solver_index`.
   * Stores its cost in `*work`, in fine steps: physics cell updates divided by those of one fine
   * step, plus PARAREAL_ALGEBRA_PASS_WORK for each pass of other arithmetic. `state` is the reduced
   * state if the solver has one. */
  int32_t (*advance_coarse)(void* instance, int32_t solver_index, double* state,
                            int64_t first_step_index, int64_t step_count, double* work);

  /* Optional; without it every run is solved serially. For two fine solves of these steps whose
   * start states differ by d in the max norm, the states at every step must differ by at most
   * `*lipschitz_bound` * d + `*rounding_bound`, floating-point rounding in both included. */
  int32_t (*get_error_bounds)(void* instance, int64_t first_step_index, int64_t step_count,
                              double* lipschitz_bound, double* rounding_bound);

  /* Required for coarse solvers with a reduced state. Both maps are linear. */
  int32_t (*restrict_state)(void* instance, int32_t solver_index, const double* state,
                            double* reduced_state);
  int32_t (*prolong_state)(void* instance, int32_t solver_index, const double* reduced_state,
                           double* state);

  /* Optional. Calls `callback(host, field)` for each field; the callback copies what it keeps. */
  int32_t (*describe_fields)(void* instance, PararealFieldCallback callback, void* host);

  /* Optional, with `tiling` in the info. Collective: every member of `gang` advances its own tile
   * with coarse solver `solver_index`, or PARAREAL_FINE_SOLVER_INDEX. `tile_state` is
   * [shape[0]][height][width][shape[3]], without a halo. For any tiles, its bits must equal those
   * of the unsplit solve. A coarse solver also stores the unsplit solve's `*work`, on every member.
   */
  int32_t (*advance_tile)(void* instance, const PararealGang* gang, int32_t solver_index,
                          double* tile_state, int64_t first_step_index, int64_t step_count,
                          double* work);

  /* Optional; NULL means that `version` covers the coarse solvers too. Change it whenever their
   * output bits, work or order change. A run keeps the bundle with which it was submitted. */
  const char* coarse_version;

  /* Optional. Predicts, quickly and deterministically, the `*work` that `advance_coarse` would
   * report for these steps, and its typical `*defect`: the max-norm distance of its output from the
   * fine solver's. The service chooses a job's scheme from both; no error bound relies on them. */
  int32_t (*estimate_coarse)(void* instance, int32_t solver_index, int64_t first_step_index,
                             int64_t step_count, double* work, double* defect);
} PararealModel;

/* The one symbol that a model's shared library exports. */
const PararealModel* parareal_get_model(void);

#ifdef __cplusplus
}
#endif

#endif /* PARAREAL_MODEL_H */
