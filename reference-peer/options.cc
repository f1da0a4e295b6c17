#include "options.h"

#include <CLI/CLI.hpp>

#include "require.h"

namespace hitless::peer {
namespace {

std::pair<std::string, std::string> SplitSetting(const std::string& setting) {
  const size_t equals = setting.find('=');
  if (equals == std::string::npos) Fail("no '=' in " + setting);
  return {setting.substr(0, equals), setting.substr(equals + 1)};
}

std::string FromHex(const std::string& hex) {
  std::string bytes;
  for (size_t at = 0; at < hex.size(); at += 2) bytes += static_cast<char>(std::stoi(hex.substr(at, 2), nullptr, 16));
  return bytes;
}

void AddStackOptions(CLI::App& app, Options& options) {
  app.add_option("--stack", options.stack)->check(CLI::IsMember({"usrsctp", "linux"}));
  app.add_option("--address", options.addresses)->required()->delimiter(',');
  app.add_option("--udp-port", options.udp_port);
  app.add_option("--remote-udp-port", options.remote_udp_port);
  app.add_option("--streams", options.streams);
  app.add_option("--receive-window", options.receive_window);
  app.add_option("--send-buffer", options.send_buffer);
  app.add_option("--rto-initial-ms", options.rto_initial_ms);
  app.add_option("--rto-min-ms", options.rto_min_ms);
  app.add_option("--rto-max-ms", options.rto_max_ms);
  app.add_option("--heartbeat-ms", options.heartbeat_ms);
  app.add_option("--sack-delay-ms", options.sack_delay_ms);
  app.add_option("--path-max-retrans", options.path_max_retrans);
  app.add_option("--association-max-retrans", options.association_max_retrans);
  app.add_option("--init-max-retrans", options.init_max_retrans);
  app.add_option("--init-rto-max-ms", options.init_rto_max_ms);
  app.add_option("--quick-failover", options.quick_failover);
  app.add_option("--asconf", options.asconf);
  app.add_flag("--unlimited-chunk-sends", options.unlimited_chunk_sends);
  app.add_flag("--parallel", options.parallel);
  app.add_flag("--nagle", options.nagle);
  app.add_option("--sysctl")->take_all()->each([&options](const std::string& setting) {
    const auto [name, value] = SplitSetting(setting);
    options.sysctls.emplace_back(name, std::stoul(value, nullptr, 0));
  });
  app.add_option("--sctp-option")->take_all()->each([&options](const std::string& setting) {
    const auto [number, value] = SplitSetting(setting);
    options.sctp_options.emplace_back(std::stoi(number, nullptr, 0), FromHex(value));
  });
}

void AddPlayerOptions(CLI::App& app, Options& options) {
  app.add_option("--associations", options.associations)->required();
  app.add_option("--record", options.record)->required();
  app.add_option("--schedule", options.schedules);
  app.add_option("--control", options.control);
  app.add_option("--command", options.commands);
  app.add_option("--clock", options.clock)->check(CLI::IsMember({"realtime", "monotonic"}));
  app.add_flag("--echo", options.echo);
  app.add_flag("--dial-together", options.dial_together);
  app.add_option("--dials-per-s", options.dials_per_s)->check(CLI::PositiveNumber);
  app.add_option("--redial-ms", options.redial_ms);
  app.add_option("--queue-limit", options.queue_limit);
  app.add_option("--slack-us", options.slack_us)->check(CLI::PositiveNumber);
  app.add_option("--flush-ms", options.flush_ms);
  app.add_option("--status-ms", options.status_ms);
}

}  // namespace

Options ParseOptions(int argc, char** argv) {
  Options options;
  CLI::App app("Plays a schedule over an unmodified SCTP stack and records the outcome. See reference-peer/README.md.");
  AddStackOptions(app, options);
  AddPlayerOptions(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    std::exit(app.exit(help));
  } catch (const std::exception& error) {
    Fail(error.what());
  }
  return options;
}

}  // namespace hitless::peer
