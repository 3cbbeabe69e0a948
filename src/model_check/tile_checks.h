// Compares solves on uneven tiles with unsplit ones.
#pragma once

#include <span>

#include "model_check/report.h"
#include "model_check/sample.h"

namespace parareal::model_check {

inline constexpr int kMaxCheckedTileCount = 6;

// `problem` is complete and can be split, and `gang` has kMaxCheckedTileCount members.
Finding check_tiles(ModelInstance& model, const pb::Problem& problem,
                    std::span<const Sample> samples,
                    std::span<const std::unique_ptr<ModelInstance>> members);

}  // namespace parareal::model_check
