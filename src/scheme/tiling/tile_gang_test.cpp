#include "scheme/tiling/tile_gang.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "scheme/oracles/thread_gang.h"
#include "scheme/tiling/tile.h"
#include "scheme/tiling/tile_layout.h"
#include "scheme/tiling/tile_migration.h"

namespace parareal {
namespace {

using testing::HasSubstr;

constexpr ColumnShape kColumnShape{2, 3};
constexpr double kUnwrittenValue = -1;

std::vector<PararealTile> make_tiles(int64_t height, int64_t width, int member_count) {
  return compute_tile_layout({{1, height, width, 1}, {}, {}, nullptr, {}},
                             std::vector(member_count, 1.0))
      .tiles;
}

struct PaddedTile {
  PararealTile bounds;
  std::vector<double> values;
};

// Each value is its index in the state, within `tile` and, if `has_halo`, within its halo.
PaddedTile make_padded_tile(int64_t height, int64_t width, const PararealTile& tile,
                            const PararealHalo& halo, bool has_halo) {
  PaddedTile padded{{{tile.begin[0] - halo.depth[0], tile.begin[1] - halo.depth[1]},
                     {tile.end[0] + halo.depth[0], tile.end[1] + halo.depth[1]}},
                    {}};
  for (int64_t outer = 0; outer < kColumnShape.outer_count; ++outer) {
    for (int64_t y = padded.bounds.begin[0]; y < padded.bounds.end[0]; ++y) {
      for (int64_t x = padded.bounds.begin[1]; x < padded.bounds.end[1]; ++x) {
        const int64_t wrapped_y = (y % height + height) % height;
        const int64_t wrapped_x = (x % width + width) % width;
        const bool is_own_y = y >= tile.begin[0] && y < tile.end[0];
        const bool is_own_x = x >= tile.begin[1] && x < tile.end[1];
        const bool is_halo = (halo.is_periodic[0] != 0 || y == wrapped_y) &&
                             (halo.is_periodic[1] != 0 || x == wrapped_x) &&
                             (halo.omits_corners == 0 || is_own_y || is_own_x);
        const bool is_written = (is_own_y && is_own_x) || (has_halo && is_halo);
        for (int64_t inner = 0; inner < kColumnShape.inner_count; ++inner) {
          const int64_t index =
              ((outer * height + wrapped_y) * width + wrapped_x) * kColumnShape.inner_count + inner;
          padded.values.push_back(is_written ? static_cast<double>(index) : kUnwrittenValue);
        }
      }
    }
  }
  return padded;
}

PararealHalo attach_array(PararealHalo halo, PaddedTile& padded) {
  halo.values = padded.values.data();
  halo.outer_count = kColumnShape.outer_count;
  halo.inner_count = kColumnShape.inner_count;
  return halo;
}

PararealHalo attach_callbacks(PararealHalo halo, PaddedTile& padded) {
  halo.context = &padded;
  halo.get_packed_size = [](void*, const PararealTile* region) {
    return get_column_count(*region) * kColumnShape.outer_count * kColumnShape.inner_count * 8;
  };
  halo.pack_region = [](void* context, const PararealTile* region, void* buffer) {
    const auto& [bounds, values] = *static_cast<PaddedTile*>(context);
    copy_region(*region, kColumnShape, values.data(), bounds, static_cast<double*>(buffer),
                *region);
  };
  halo.unpack_region = [](void* context, const PararealTile* region, const void* buffer) {
    auto& [bounds, values] = *static_cast<PaddedTile*>(context);
    copy_region(*region, kColumnShape, static_cast<const double*>(buffer), *region, values.data(),
                bounds);
  };
  return halo;
}

TEST(TileGangTest, OverlappingExchangesFillHalosOfAnyDepth) {
  std::mt19937 generator(3);
  const auto draw = [&](int low, int high) {
    return std::uniform_int_distribution(low, high)(generator);
  };
  for (int case_index = 0; case_index < 150; ++case_index) {
    const int height = draw(1, 9);
    const int width = draw(1, 9);
    PararealHalo halo{};
    for (const int axis : {0, 1}) {
      halo.depth[axis] = draw(0, 1) == 0 ? draw(0, 2) : draw(0, 12);
      halo.is_periodic[axis] = draw(0, 1);
    }
    halo.omits_corners = draw(0, 1);
    const auto exchange_halos = [&](TileGang& member) -> Result<void> {
      const PararealGang& gang = member.get_interface();
      PaddedTile first = make_padded_tile(height, width, member.get_tile(), halo, false);
      PaddedTile second = first;
      const PararealHalo halos[] = {attach_array(halo, first), attach_callbacks(halo, second)};
      for (const PararealHalo& started : halos) gang.start_halo_exchange(gang.host, &started);
      for (const PararealHalo& started : halos) gang.finish_halo_exchange(gang.host, &started);
      const PaddedTile expected = make_padded_tile(height, width, member.get_tile(), halo, true);
      EXPECT_EQ(first.values, expected.values) << "case " << case_index;
      EXPECT_EQ(second.values, expected.values) << "case " << case_index;
      return {};
    };
    const auto result = run_thread_gang(make_tiles(height, width, draw(1, 9)), exchange_halos);
    ASSERT_TRUE(result) << result.error().message;
  }
}

TEST(TileGangTest, PollReportsTheHaloOnlyAfterItsLatency) {
  PararealHalo shape{};
  shape.depth[0] = shape.depth[1] = 1;
  const auto poll_halo = [&](TileGang& member) -> Result<void> {
    const PararealGang& gang = member.get_interface();
    PaddedTile padded = make_padded_tile(6, 6, member.get_tile(), shape, false);
    const PararealHalo halo = attach_array(shape, padded);
    gang.start_halo_exchange(gang.host, &halo);
    std::vector<int32_t> arrivals(4, -1);
    for (int32_t& has_arrived : arrivals) {
      gang.poll_halo_exchange(gang.host, &halo, &has_arrived);
      gang.report_work(gang.host, 1);
    }
    EXPECT_THAT(arrivals, testing::ElementsAre(0, 0, 1, 1));
    gang.finish_halo_exchange(gang.host, &halo);
    EXPECT_EQ(padded.values, make_padded_tile(6, 6, member.get_tile(), shape, true).values);
    return {};
  };
  const auto result = run_thread_gang(make_tiles(6, 6, 4), poll_halo,
                                      {.step_time_s = 1, .exchange_latency_s = 1.5});
  ASSERT_TRUE(result) << result.error().message;
}

TEST(TileGangTest, ReductionCountsEachMemberOnceInLogarithmicTime) {
  for (const auto& [member_count, round_count] :
       {std::pair(1, 0), {2, 1}, {3, 1}, {8, 1}, {9, 2}, {13, 2}, {64, 2}, {67, 3}}) {
    const auto reduce_indexes = [](TileGang& member) -> Result<void> {
      const PararealGang& gang = member.get_interface();
      const int64_t count = gang.member_count;
      int64_t sums[] = {1, gang.member_index};
      int64_t maxima[] = {-1 - gang.member_index, gang.member_index};
      gang.reduce_integers(gang.host, PARAREAL_REDUCE_SUM, sums, 2);
      gang.reduce_integers(gang.host, PARAREAL_REDUCE_MAX, maxima, 2);
      EXPECT_THAT(sums, testing::ElementsAre(count, count * (count - 1) / 2));
      EXPECT_THAT(maxima, testing::ElementsAre(-1, count - 1));
      return {};
    };
    const auto result =
        run_thread_gang(make_tiles(1, 99, member_count), reduce_indexes, {.exchange_latency_s = 1});
    ASSERT_TRUE(result) << result.error().message;
    for (const auto& counters : *result) EXPECT_LE(counters.modeled_time_s, 2 * round_count);
  }
}

TEST(TileGangTest, InvalidCallFailsWithCause) {
  const auto get_error = [](const std::function<int32_t(const PararealGang&)>& call) {
    const auto result = run_thread_gang(make_tiles(1, 1, 1), [&](TileGang& member) -> Result<void> {
      EXPECT_NE(call(member.get_interface()), 0);
      return {};
    });
    return result ? "" : result.error().message;
  };
  PaddedTile padded{{}, std::vector<double>(6)};
  const PararealHalo empty_halo{};
  const PararealHalo halo = attach_array(empty_halo, padded);
  EXPECT_THAT(get_error([](auto& gang) { return gang.report_work(gang.host, -1); }),
              HasSubstr("work=-1"));
  EXPECT_THAT(get_error([](auto& gang) { return gang.send_message(gang.host, 5, "", 0); }),
              HasSubstr("member_index=5"));
  EXPECT_THAT(
      get_error([&](auto& gang) { return gang.start_halo_exchange(gang.host, &empty_halo); }),
      HasSubstr("expected values"));
  EXPECT_THAT(get_error([&](auto& gang) { return gang.finish_halo_exchange(gang.host, &halo); }),
              HasSubstr("unfinished start_halo_exchange"));
  EXPECT_THAT(get_error([&](auto& gang) {
                gang.start_halo_exchange(gang.host, &halo);
                return gang.reduce_integers(gang.host, PARAREAL_REDUCE_MAX, nullptr, 0);
              }),
              HasSubstr("called reduce_integers between"));
}

TEST(TileMigrationTest, EachMemberGetsTheValuesOfItsNewTile) {
  const PararealTiling tiling{{2, 13, 17, 3}, {}, {}, nullptr, {}};
  std::vector<double> state(get_tile_value_count(tiling, get_whole_tile(tiling)));
  std::iota(state.begin(), state.end(), 0);
  const std::vector old_tiles = make_tiles(13, 17, 5);
  const std::vector new_tiles =
      compute_tile_layout(tiling, std::vector{9.0, 1.0, 2.0, 1.0, 4.0}).tiles;
  EXPECT_TRUE(run_thread_gang(new_tiles, [&](TileGang& gang) -> Result<void> {
    const int index = gang.get_interface().member_index;
    const auto values =
        migrate_tile(gang, tiling, old_tiles, extract_tile(tiling, old_tiles[index], state));
    RETURN_IF_ERROR(values);
    EXPECT_EQ(*values, extract_tile(tiling, new_tiles[index], state));
    return {};
  }));
}

TEST(TileGangTest, MessageMayBeReceivedAfterCollectiveOperations) {
  PararealHalo shape{};
  shape.depth[0] = shape.depth[1] = 1;
  const auto exchange_messages = [&](TileGang& member) -> Result<void> {
    const PararealGang& gang = member.get_interface();
    const int peer_index = 1 - gang.member_index;
    int64_t message = 10 + gang.member_index;
    gang.send_message(gang.host, peer_index, &message, sizeof(message));
    int64_t sum = 1;
    gang.reduce_integers(gang.host, PARAREAL_REDUCE_SUM, &sum, 1);
    PaddedTile padded = make_padded_tile(6, 6, member.get_tile(), shape, false);
    const PararealHalo halo = attach_array(shape, padded);
    gang.start_halo_exchange(gang.host, &halo);
    gang.finish_halo_exchange(gang.host, &halo);
    gang.receive_message(gang.host, peer_index, &message, sizeof(message));
    EXPECT_EQ(sum, 2);
    EXPECT_EQ(padded.values, make_padded_tile(6, 6, member.get_tile(), shape, true).values);
    EXPECT_EQ(message, 10 + peer_index);
    return {};
  };
  const auto result = run_thread_gang(make_tiles(6, 6, 2), exchange_messages);
  ASSERT_TRUE(result) << result.error().message;
}

}  // namespace
}  // namespace parareal
