// The members that compute one solve together.
#pragma once

#include <cstdint>
#include <span>

#include "ocean_heat/basin/region.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

Region convert_to_region(const PararealTile& tile);

// After a call to the service has failed, the solve is abandoned and every operation does nothing.
// A solver then returns soon, with unspecified results.
class Gang {
 public:
  // Without `gang`, this is the only member, and its tile is the whole of `grid`.
  explicit Gang(const Grid& grid, const PararealGang* gang = nullptr);

  const Region& get_tile() const { return tile_; }
  bool is_split() const { return gang_ != nullptr && gang_->member_count > 1; }
  // Requires is_split().
  const PararealGang& get_description() const { return *gang_; }
  bool is_abandoned() const { return is_abandoned_; }

  // Reports physics cell updates that this member has computed.
  void report_work(double update_count);
  void start_exchange(const PararealHalo& halo);
  void finish_exchange(const PararealHalo& halo);
  void send_message(int member_index, std::span<const double> values);
  void receive_message(int member_index, std::span<double> values);
  void reduce_integers(PararealReduction reduction, std::span<int64_t> values);
  int64_t reduce_integer(PararealReduction reduction, int64_t value);

 private:
  template <typename Function, typename... Arguments>
  void call_service(Function PararealGang::* function, Arguments... arguments) {
    is_abandoned_ = is_abandoned_ || (gang_->*function)(gang_->host, arguments...) != 0;
  }

  const PararealGang* gang_;
  Region tile_;
  double wet_cell_count_;
  bool is_abandoned_ = false;
};

}  // namespace parareal::ocean_heat
