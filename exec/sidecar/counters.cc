#include "sidecar/counters.h"

#include <fmt/core.h>

#include <cstdio>
#include <fstream>

namespace hitless::exec {

std::string Summary(const Counters& counters) {
  std::string summary;
  Counters::Each(counters, [&](std::string_view name, std::string_view, uint64_t value) {
    if (value != 0) summary += fmt::format("{}{}={}", summary.empty() ? "" : " ", name, value);
  });
  return summary;
}

bool Publish(const Counters& counters, const std::string& application, bool owner, const std::string& file) {
  const std::string draft = file + ".new";
  std::ofstream out(draft);
  const auto put = [&](const std::string& name, std::string_view type, std::string_view help, uint64_t value) {
    out << fmt::format("# HELP {0} {1}.\n# TYPE {0} {2}\n{0}{{application=\"{3}\"}} {4}\n", "hitless_exec_" + name,
                       help, type, application, value);
  };
  put("owner", "gauge", "Whether this program has the associations, and is not the waiting twin", owner ? 1 : 0);
  put("reads_open", "gauge", "Reads for which the pair has no receipt yet", counters.reads_open);
  Counters::Each(counters, [&](const std::string& name, std::string_view help, uint64_t value) {
    put(name + "_total", "counter", help, value);
  });
  out.close();
  return out && std::rename(draft.c_str(), file.c_str()) == 0;
}

}  // namespace hitless::exec
