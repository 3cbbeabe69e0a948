#include "gang_runtime/core/cost_estimator.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "common/check.h"

namespace parareal {
namespace {

constexpr int64_t kMaxBlockCount = 4096;
constexpr size_t kMaxObservationCount = 12;
constexpr int kSweepCount = 12;
constexpr int kSmoothedSweepCount = 8;
constexpr double kErrorDecay = 0.5;
// A fit within this of the last observation is kept.
constexpr double kNegligibleResidual = 0.003;
// Until a second layout decides, a larger ratio between two tiles is attributed to their costs.
constexpr double kMaxSpeedRatio = 2.2;
// Far beyond any real speed or cost factor, and far from an overflow in their products.
constexpr double kMaxFactor = 1e30;

// False for NaN.
bool is_usable_factor(double factor) { return factor > 1 / kMaxFactor && factor < kMaxFactor; }

double get_largest_magnitude(std::span<const double> values) {
  const auto [min, max] = std::ranges::minmax(values);
  return std::max(-min, max);
}

}  // namespace

CostEstimator::CostEstimator(const PararealTiling& tiling)
    : tiling_(tiling),
      declared_costs_(tiling),
      hypotheses_{{1, kMaxObservationCount},
                  {0.5, kMaxObservationCount},
                  {0.15, kMaxObservationCount},
                  {0, 2},
                  {0, kMaxObservationCount}} {
  for (int64_t size = 1;; size += 1 + size / 16) {
    for (const int axis : {0, 1}) {
      block_size_[axis] = size;
      block_count_[axis] = (tiling.shape[axis + 1] + size - 1) / size;
    }
    if (block_count_[0] * block_count_[1] <= kMaxBlockCount) break;
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.cost_factors.assign(block_count_[0] * block_count_[1], 1);
  }
}

void CostEstimator::set_members(std::span<const GangMemberAddress> members) {
  const auto known_speeds = std::exchange(initial_speeds_, {});
  for (const Observation& observation : observations_) {
    for (const ObservedTile& tile : observation) {
      initial_speeds_.insert(*known_speeds.find(tile.member_id));
    }
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    std::erase_if(hypothesis.speeds,
                  [this](const auto& entry) { return !initial_speeds_.contains(entry.first); });
  }
  member_ids_.clear();
  node_indexes_.clear();
  std::map<std::string_view, int> indexes_by_address;
  for (const GangMemberAddress& member : members) {
    node_indexes_.push_back(
        indexes_by_address.emplace(member.node_address, indexes_by_address.size()).first->second);
    member_ids_.push_back(member.member_id);
    initial_speeds_.emplace(member.member_id, member.speed);
    for (Hypothesis& hypothesis : hypotheses_) {
      hypothesis.speeds.emplace(member.member_id, member.speed);
    }
  }
}

CostEstimator::Observation CostEstimator::make_observation(
    std::span<const PararealTile> tiles) const {
  Observation observation;
  for (const PararealTile& tile : tiles) {
    observation.push_back({member_ids_.at(observation.size())});
    for (int64_t y = tile.begin[0] / block_size_[0]; y * block_size_[0] < tile.end[0]; ++y) {
      for (int64_t x = tile.begin[1] / block_size_[1]; x * block_size_[1] < tile.end[1]; ++x) {
        PararealTile block{{y * block_size_[0], x * block_size_[1]}, {}};
        PararealTile intersection{};
        for (const int axis : {0, 1}) {
          block.end[axis] =
              std::min(block.begin[axis] + block_size_[axis], tiling_.shape[axis + 1]);
          intersection.begin[axis] = std::max(block.begin[axis], tile.begin[axis]);
          intersection.end[axis] = std::min(block.end[axis], tile.end[axis]);
        }
        const double share = declared_costs_.get_share(intersection);
        observation.back().overlaps.push_back({static_cast<int>(y * block_count_[1] + x), share,
                                               share / declared_costs_.get_share(block)});
      }
    }
  }
  return observation;
}

void CostEstimator::add_observation(std::span<const PararealTile> tiles,
                                    std::span<const double> busy_times) {
  Observation observation = make_observation(tiles);
  for (size_t index = 0; index < tiles.size(); ++index) {
    observation[index].busy_time = busy_times[index];
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    const std::vector<double> residuals = compute_residuals(hypothesis, observation);
    hypothesis.prediction_error =
        kErrorDecay * hypothesis.prediction_error +
        std::log(kNegligibleResidual * kNegligibleResidual +
                 std::inner_product(residuals.begin(), residuals.end(), residuals.begin(), 0.0) /
                     std::ssize(residuals));
  }
  if (observations_.empty()) {
    // The first of several hypotheses with equal errors is used.
    const auto [min, max] = std::ranges::minmax(compute_residuals(hypotheses_[0], observation));
    if (max - min > std::log(kMaxSpeedRatio)) std::ranges::reverse(hypotheses_);
  }
  if (observations_.size() == kMaxObservationCount) observations_.pop_front();
  observations_.push_back(std::move(observation));
  fit_hypotheses();
}

void CostEstimator::replace_last_observation(std::span<const double> busy_times) {
  CHECK(!observations_.empty() && observations_.back().size() == busy_times.size(),
        "the last observation does not have tile_count={}", busy_times.size());
  for (size_t index = 0; index < busy_times.size(); ++index) {
    observations_.back()[index].busy_time = busy_times[index];
  }
  fit_hypotheses();
}

void CostEstimator::forget_earlier_observations() {
  observations_.erase(observations_.begin(), observations_.end() - 1);
  for (Hypothesis& hypothesis : hypotheses_) fit_hypothesis(hypothesis);
}

double CostEstimator::predict_busy_time(const Hypothesis& hypothesis, const ObservedTile& tile) {
  double cost = 0;
  for (const Overlap& overlap : tile.overlaps) {
    cost += overlap.declared_share * hypothesis.cost_factors[overlap.block_index];
  }
  return cost / hypothesis.speeds.at(tile.member_id);
}

std::vector<double> CostEstimator::compute_residuals(const Hypothesis& hypothesis,
                                                     const Observation& observation) {
  std::vector<double> residuals;
  for (const ObservedTile& tile : observation) {
    residuals.push_back(std::log(tile.busy_time / predict_busy_time(hypothesis, tile)));
  }
  const double mean = std::reduce(residuals.begin(), residuals.end()) / std::ssize(residuals);
  for (double& residual : residuals) residual -= mean;
  return residuals;
}

void CostEstimator::fit_hypotheses() {
  for (Hypothesis& hypothesis : hypotheses_) {
    if (get_largest_magnitude(compute_residuals(hypothesis, observations_.back())) >
        kNegligibleResidual) {
      fit_hypothesis(hypothesis);
    }
  }
}

// Iterative proportional fitting. The last observation of a sweep wins any contradiction.
void CostEstimator::fit_hypothesis(Hypothesis& hypothesis) const {
  std::ranges::fill(hypothesis.cost_factors, 1);
  hypothesis.speeds = initial_speeds_;
  for (int sweep_index = 0; sweep_index < kSweepCount; ++sweep_index) {
    for (size_t age = std::min(observations_.size(), hypothesis.max_observation_count); age > 0;
         --age) {
      const Observation& observation = observations_[observations_.size() - age];
      const std::vector<double> residuals = compute_residuals(hypothesis, observation);
      for (size_t index = 0; index < observation.size(); ++index) {
        const double speed_residual = hypothesis.speed_weight * residuals[index];
        hypothesis.speeds[observation[index].member_id] /= std::exp(speed_residual);
        const double cost_change = std::expm1(residuals[index] - speed_residual);
        for (const Overlap& overlap : observation[index].overlaps) {
          hypothesis.cost_factors[overlap.block_index] *= 1 + cost_change * overlap.block_fraction;
        }
      }
    }
    if (sweep_index < kSmoothedSweepCount) smooth_factors(hypothesis.cost_factors);
  }
  // Strongly contradictory observations make the iteration diverge.
  if (!std::ranges::all_of(hypothesis.cost_factors, is_usable_factor) ||
      !std::ranges::all_of(std::views::values(hypothesis.speeds), is_usable_factor)) {
    std::ranges::fill(hypothesis.cost_factors, 1);
    hypothesis.speeds = initial_speeds_;
  }
}

// An exponential moving average of the logarithms, in both directions of both axes.
void CostEstimator::smooth_factors(std::vector<double>& factors) const {
  constexpr double kSmoothingLength = 0.15;  // In tile sides.
  const double length =
      kSmoothingLength * std::sqrt(1.0 * factors.size() / observations_.back().size());
  const double weight = length / (1 + length);
  const auto smooth_line = [&](int64_t first_index, int64_t stride, int64_t count) {
    double* value = &factors[first_index];
    for (const int64_t step : {stride, -stride}) {
      for (int64_t index = 1; index < count; ++index, value += step) {
        value[step] += weight * (*value - value[step]);
      }
    }
  };
  const auto [height, width] = block_count_;
  for (double& factor : factors) factor = std::log(factor);
  for (int64_t y = 0; y < height; ++y) smooth_line(y * width, 1, width);
  for (int64_t x = 0; x < width; ++x) smooth_line(x, width, height);
  for (double& factor : factors) factor = std::exp(factor);
}

const CostEstimator::Hypothesis& CostEstimator::get_best_hypothesis() const {
  return *std::ranges::min_element(hypotheses_, {}, &Hypothesis::prediction_error);
}

TileLayout CostEstimator::compute_layout(size_t member_count) const {
  const Hypothesis& hypothesis = get_best_hypothesis();
  std::vector<double> speeds;
  for (const GangMemberId member_id : std::span(member_ids_).first(member_count)) {
    speeds.push_back(hypothesis.speeds.at(member_id));
  }
  std::vector<double> costs;
  for (int64_t y = 0; y < tiling_.shape[1]; ++y) {
    const double* factors = &hypothesis.cost_factors[y / block_size_[0] * block_count_[1]];
    for (int64_t x = 0; x < tiling_.shape[2]; ++x) {
      costs.push_back(factors[x / block_size_[1]] *
                      declared_costs_.get_share({{y, x}, {y + 1, x + 1}}));
    }
  }
  PararealTiling tiling = tiling_;
  tiling.column_costs = costs.data();
  return compute_tile_layout(tiling, speeds, node_indexes_);
}

std::vector<double> CostEstimator::predict_busy_times(std::span<const PararealTile> tiles) const {
  std::vector<double> busy_times;
  for (const ObservedTile& tile : make_observation(tiles)) {
    busy_times.push_back(predict_busy_time(get_best_hypothesis(), tile));
  }
  return busy_times;
}

}  // namespace parareal
