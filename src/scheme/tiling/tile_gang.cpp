#include "scheme/tiling/tile_gang.h"

#include <atomic>
#include <cfenv>
#include <cmath>

#include "scheme/tiling/integer_reduction.h"

namespace parareal {

template <auto kFunction, typename... Arguments>
int32_t TileGang::call_member(void* host, Arguments... arguments) {
  TileGang& gang = *static_cast<TileGang*>(host);
  // The model's rounding mode and traps apply to its own code only.
  femode_t model_mode;
  fegetmode(&model_mode);
  fesetmode(FE_DFL_MODE);
  if (gang.status_) gang.status_ = (gang.*kFunction)(arguments...);
  fesetmode(&model_mode);
  return gang.status_ ? 0 : 1;
}

TileGang::TileGang(GangChannel& channel, std::vector<PararealTile> tiles, int member_index)
    : channel_(channel), tiles_(std::move(tiles)), halos_(channel, tiles_, member_index) {
  CHECK(member_index >= 0 && member_index < std::ssize(tiles_), "member_index={} has no tile",
        member_index);
  static std::atomic<int64_t> last_layout_id = 0;
  interface_.host = this;
  interface_.layout_id = ++last_layout_id;
  interface_.member_index = member_index;
  interface_.member_count = static_cast<int32_t>(tiles_.size());
  interface_.tiles = tiles_.data();
  interface_.report_work = call_member<&TileGang::report_work>;
  interface_.start_halo_exchange = call_member<&TileGang::start_halo_exchange>;
  interface_.finish_halo_exchange = call_member<&TileGang::finish_halo_exchange>;
  interface_.reduce_integers = call_member<&TileGang::reduce_values>;
  interface_.send_message = call_member<&TileGang::send_message>;
  interface_.receive_message = call_member<&TileGang::receive_message>;
  interface_.poll_halo_exchange = call_member<&TileGang::poll_halo_exchange>;
}

void TileGang::set_hints(const GangHints& hints) {
  interface_.step_time_s = hints.step_time_s;
  interface_.exchange_latency_s = hints.exchange_latency_s;
  interface_.byte_time_s = hints.byte_time_s;
}

Result<void> TileGang::check_no_pending_exchange(std::string_view action) const {
  if (!halos_.is_pending()) return {};
  return make_error(ErrorCode::kModelFailure,
                    "advance_tile {} between start_halo_exchange and finish_halo_exchange", action);
}

Result<void> TileGang::report_work(double work) {
  if (std::isfinite(work) && work >= 0) return channel_.report_work(work);
  return make_error(ErrorCode::kModelFailure,
                    "report_work got work={}; expected a finite number >= 0", work);
}

Result<void> TileGang::poll_halo_exchange(const PararealHalo* halo, int32_t* has_arrived) {
  const Result<bool> result = halos_.has_arrived(*halo);
  RETURN_IF_ERROR(result);
  *has_arrived = *result ? 1 : 0;
  return {};
}

Result<void> TileGang::reduce_values(PararealReduction reduction, int64_t* values, int32_t count) {
  RETURN_IF_ERROR(check_no_pending_exchange("called reduce_integers"));
  if (count < 0 || (reduction != PARAREAL_REDUCE_MAX && reduction != PARAREAL_REDUCE_SUM)) {
    return make_error(ErrorCode::kModelFailure,
                      "reduce_integers got reduction={} and count={}; expected a "
                      "PararealReduction and count >= 0",
                      static_cast<int>(reduction), count);
  }
  return reduce_integers(channel_, interface_.member_index, interface_.member_count, reduction,
                         std::span(values, count));
}

Result<void> TileGang::send_message(int32_t member_index, const void* data, int64_t size_bytes) {
  RETURN_IF_ERROR(validate_message(member_index, size_bytes));
  return channel_.send(member_index, MessageStream::kPointToPoint,
                       std::span(static_cast<const std::byte*>(data), size_bytes));
}

Result<void> TileGang::receive_message(int32_t member_index, void* data, int64_t size_bytes) {
  RETURN_IF_ERROR(validate_message(member_index, size_bytes));
  return channel_.receive(member_index, MessageStream::kPointToPoint,
                          std::span(static_cast<std::byte*>(data), size_bytes));
}

Result<void> TileGang::validate_message(int32_t member_index, int64_t size_bytes) const {
  RETURN_IF_ERROR(check_no_pending_exchange("sent or received a message"));
  if (member_index >= 0 && member_index < interface_.member_count &&
      member_index != interface_.member_index && size_bytes >= 0) {
    return {};
  }
  return make_error(ErrorCode::kModelFailure,
                    "a message of member {} has member_index={} and size_bytes={}; expected "
                    "another member below member_count={} and size_bytes >= 0",
                    interface_.member_index, member_index, size_bytes, interface_.member_count);
}

}  // namespace parareal
