// The compiled part of fmt. Debian ships no static library, and parareald may need only glibc.
#include <fmt/format-inl.h>

// Templates that fmt's other headers declare, and only this one defines.
namespace fmt::detail {
template std::locale locale_ref::get<std::locale>() const;
template locale_ref::locale_ref(const std::locale&);
template char decimal_point_impl<char>(locale_ref);
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template dragonbox::decimal_fp<double> dragonbox::to_decimal<double>(double) noexcept;
template dragonbox::decimal_fp<float> dragonbox::to_decimal<float>(float) noexcept;
}  // namespace fmt::detail
