#pragma once

#include <chrono>

namespace hitless::judge {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::sys_time<Duration>;
using namespace std::chrono_literals;

inline constexpr Time kNever = Time::max();

constexpr Time TimeOf(int64_t nanoseconds) { return Time(Duration(nanoseconds)); }
constexpr double Milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }
constexpr double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace hitless::judge
