// hitless-lean-peer offers more load than the reference peer can, at a tenth of its cost. It takes the same files, and
// writes the same record. It is our own SCTP, so it proves nothing about real stacks: the drill keeps some beside it.

#include <arpa/inet.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "player.h"

int main(int argc, char** argv) {
  using namespace hitless::lean;
  Settings settings;
  std::string address;
  std::string table;
  std::string schedule;
  std::string record;
  uint16_t udp_port = 0;
  uint16_t remote_udp_port = 0;
  CLI::App app("Plays a schedule as hitless-peer does, from one IPv4 address.");
  app.add_option("--address", address)->required()->check(CLI::ValidIPV4);
  app.add_option("--udp-port", udp_port);
  app.add_option("--remote-udp-port", remote_udp_port);
  app.add_option("--associations", table)->required()->check(CLI::ExistingFile);
  app.add_option("--schedule", schedule)->required()->check(CLI::ExistingFile);
  app.add_option("--record", record)->required();
  app.add_option("--streams", settings.streams);
  app.add_option("--receive-window", settings.receive_window);
  app.add_option("--rto-initial-ms", settings.rto_initial_ms);
  app.add_option("--rto-min-ms", settings.rto_min_ms);
  app.add_option("--rto-max-ms", settings.rto_max_ms);
  app.add_option("--heartbeat-ms", settings.heartbeat_ms);
  app.add_option("--sack-delay-ms", settings.sack_delay_ms);
  app.add_option("--path-max-retrans", settings.path_max_retrans);
  app.add_option("--association-max-retrans", settings.association_max_retrans);
  app.add_option("--quick-failover", settings.quick_failover);
  app.add_option("--asconf")->check(CLI::IsMember({"off"}));
  CLI11_PARSE(app, argc, argv);
  try {
    prctl(PR_SET_TIMERSLACK, 1);
    const std::unique_ptr<FILE, decltype(&fclose)> records(fopen(record.c_str(), "ab"), fclose);
    if (!records) throw std::runtime_error("cannot write " + record);
    static std::array<char, 1 << 16> buffer;
    setvbuf(records.get(), buffer.data(), _IOFBF, buffer.size());
    const auto port = std::make_unique<Port>(inet_addr(address.c_str()), udp_port, remote_udp_port);
    Host host{settings, *port, records.get()};
    std::ifstream lines(table);
    Player(host, lines, schedule).Run();
    if (fflush(records.get()) != 0 || ferror(records.get())) throw std::runtime_error("cannot write " + record);
  } catch (const std::runtime_error& error) {
    std::cerr << "hitless-lean-peer: " << error.what() << '\n';
    return 2;
  }
}
