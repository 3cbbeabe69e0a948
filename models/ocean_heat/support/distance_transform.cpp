#include "ocean_heat/support/distance_transform.h"

#include <algorithm>
#include <vector>

namespace parareal::ocean_heat {
namespace {

// Replaces each value by the distance to the nearest source in its column.
void transform_columns(std::span<uint16_t> values, size_t width) {
  for (uint16_t& value : values) value = value == 0 ? 0 : kMaxDistance;
  const auto relax_row = [&](uint16_t* row, const uint16_t* adjacent_row) {
    for (size_t x = 0; x < width; ++x) {
      row[x] = std::min(static_cast<int16_t>(row[x]), static_cast<int16_t>(adjacent_row[x] + 1));
    }
  };
  for (size_t offset = width; offset < values.size(); offset += width) {
    relax_row(&values[offset], &values[offset - width]);
  }
  for (size_t offset = values.size() - width; offset > 0; offset -= width) {
    relax_row(&values[offset - width], &values[offset]);
  }
}

// The parabola (x - position)^2 + height is x^2 - 2 position x + intercept.
struct Parabola {
  int64_t position;
  int64_t intercept;

  int64_t evaluate(int64_t x) const { return x * (x - 2 * position) + intercept; }
};

// Whether `middle` lies nowhere below both of its neighbours.
bool is_hidden(const Parabola& left, const Parabola& middle, const Parabola& right) {
  return (middle.intercept - left.intercept) * (right.position - middle.position) >=
         (right.intercept - middle.intercept) * (middle.position - left.position);
}

// Replaces column distances by the lower envelope of their parabolas.
void transform_row(std::span<uint16_t> row, std::span<Parabola> envelope) {
  const auto width = static_cast<int64_t>(row.size());
  size_t count = 0;
  for (int64_t x = 0; x < width; ++x) {
    const Parabola parabola{x, x * x + int64_t{row[x]} * row[x]};
    while (count >= 2 && is_hidden(envelope[count - 2], envelope[count - 1], parabola)) --count;
    envelope[count++] = parabola;
  }
  size_t index = 0;
  for (int64_t x = 0; x < width; ++x) {
    while (index + 1 < count && envelope[index + 1].evaluate(x) < envelope[index].evaluate(x)) {
      ++index;
    }
    row[x] = static_cast<uint16_t>(envelope[index].evaluate(x));
  }
}

}  // namespace

void transform_to_squared_distances(std::span<uint16_t> values, int width) {
  transform_columns(values, width);
  std::vector<Parabola> envelope(width);
  for (size_t offset = 0; offset < values.size(); offset += width) {
    transform_row(values.subspan(offset, width), envelope);
  }
}

}  // namespace parareal::ocean_heat
