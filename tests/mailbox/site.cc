#include "site.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace hitless::mailbox::testing {
namespace {

uint64_t Short(client::Association association) { return association % 10'000; }

std::string Inheritance(const auto& state) {
  std::string line = "'" + Text(state.checkpoint) + "'";
  for (const client::Up& up : state.associations) line += fmt::format(" {}", Short(up.association));
  return line;
}

}  // namespace

std::string Listing(const client::Entries& entries) {
  std::string text;
  for (const client::Entry& entry : entries)
    text += " " + Text(entry.key) + (entry.value ? "=" + Text(*entry.value) : " deleted");
  return text;
}

std::string Line(const client::Event& event) {
  const Overloaded describe{
      [](const client::Message& message) { return Text(message.payload); },
      [](const client::Up& up) {
        return fmt::format("up {}{}", Short(up.association),
                           up.checkpoint.empty() ? "" : " after " + Text(up.checkpoint));
      },
      [](const client::Down& down) {
        return fmt::format("down {}{}{}", Short(down.association), down.inbound_may_be_missing ? " inbound?" : "",
                           down.sends_may_be_missing ? " sends?" : "");
      },
      [](const client::SendFailed& failed) {
        const bool never = failed.outcome == client::SendOutcome::kNeverSent;
        return (never ? "never sent " : "unknown ") + Text(failed.message.payload);
      },
      [](const client::Resumed& resumed) { return "resumed " + Inheritance(resumed) + Listing(resumed.table); },
      [](const client::Spooled& spooled) {
        return fmt::format("spooled '{}'{}{}{}", Text(spooled.checkpoint), spooled.exact ? " exact" : "",
                           spooled.late ? " late" : "", spooled.damaged ? " damaged" : "");
      },
      [](const client::PathChanged& path) { return path.peer_address + (path.up ? " up" : " down"); },
      [](const client::SpoolWaits& waits) { return "spool waits: " + waits.reason; },
      [](const client::Deposed&) { return std::string("deposed"); },
      [](const client::TableChanged& table) { return "table" + Listing(table.changes); },
      [](const client::Lost&) { return std::string("lost"); },
      [](const client::Accepted& accepted) { return fmt::format("accepted {}", accepted.ticket); },
      [](const client::Writable& writable) { return fmt::format("writable {}", Short(writable.association)); },
      [](const client::Answered& answered) {
        return fmt::format("answered {} {}", answered.context, static_cast<int>(answered.answer));
      },
      [](const client::WalResumed&) -> std::string { return "wal resumed"; },
      [](const client::Reachability& news) { return news.reachable ? "reachable" : "unreachable: " + news.reason; },
      [](const client::Refused& refused) { return "refused: " + refused.reason; }};
  return std::visit(describe, event.what) + (event.maybe_seen ? " (seen?)" : "");
}

void Application::Step(Instant now, std::span<Machine> machines) {
  if (silent) return;
  core.Flush(now);
  for (size_t endpoint = 0; endpoint < machines.size(); ++endpoint) Carry(now, endpoint, machines[routes[endpoint]]);
}

static bool HasBid(ByteView frames) {
  while (const std::optional<RawRecord> record = TakeRecord(frames)) {
    if (record->type == frame::Attach::kType) return true;
  }
  return false;
}

static Bytes Rewritten(ByteView frames, auto&& change) {
  Bytes rewritten;
  while (const std::optional<RawRecord> record = TakeRecord(frames)) {
    frame::FromLibrary frame = DecodeRecord<frame::FromLibrary>(*record).value();
    std::visit(Overloaded{change, [](auto&) {}}, frame);
    AppendRecord(rewritten, frame);
  }
  return rewritten;
}

void Application::Carry(Instant now, size_t endpoint, Machine& machine) {
  if (machine.silent) return;
  Wire& wire = wires_[endpoint];
  Gateway& gateway = *machine.gateway;
  for (const ConnectionId id : std::exchange(wire.hung_up, {})) {
    if (wire.boot == machine.boot) gateway.server.OnClosed(id);
  }
  if (std::exchange(wire.dialling, false)) {
    wire.connection = gateway.Accept();
    wire.boot = machine.boot;
    core.OnConnected(now, endpoint);
  }
  if (!wire.connection) return;
  const ConnectionId id = *wire.connection;
  if (!keeps_vouchers) wire.unsent = Rewritten(wire.unsent, [](frame::Attach& attach) { attach.voucher = {}; });
  if (strands_next_bid && HasBid(wire.unsent)) {
    strands_next_bid = false;
    stranded = {id, std::move(wire.unsent)};
  } else if (wire.boot == machine.boot) {
    const auto end = wire.unsent.begin() + static_cast<ptrdiff_t>(std::min(read_per_step, wire.unsent.size()));
    const Bytes read(wire.unsent.begin(), end);
    wire.unsent.erase(wire.unsent.begin(), end);
    if (!read.empty()) gateway.server.OnBytes(now, id, read);
    const Bytes arrived = std::exchange(gateway.pipes[id].to_client, {});
    if (!arrived.empty()) core.OnBytes(now, endpoint, arrived);
    if (!wire.connection || !gateway.pipes[id].closed) return;
  }
  wire = {};
  core.OnClosed(now, endpoint);
}

void Application::HangUp(size_t endpoint) {
  Wire& wire = wires_[endpoint];
  if (wire.connection) wire.hung_up.push_back(*wire.connection);
  wire.connection.reset();
  wire.dialling = false;
  wire.unsent.clear();
}

void Application::Disconnect(Instant now, std::span<Machine> machines) {
  for (size_t endpoint = 0; endpoint < machines.size(); ++endpoint) {
    HangUp(endpoint);
    Carry(now, endpoint, machines[routes[endpoint]]);
  }
}

std::vector<client::Event> Application::Take(size_t limit) {
  std::vector<client::Event> events;
  core.Receive(events, limit);
  const bool owns = core.Send({}).status != client::Status::kNotOwner;
  if (!owns && !events.empty() && events.size() < limit) core.Receive(events, limit - events.size());
  return events;
}

Lines Application::Receive(size_t limit) {
  Lines lines;
  for (const client::Event& event : Take(limit)) lines.push_back(Line(event));
  return lines;
}

Lines Application::Drain() {
  Lines all;
  for (Lines some; !(some = Receive()).empty();) all.insert(all.end(), some.begin(), some.end());
  return all;
}

client::Status Application::Send(AssociationId id, std::string_view text) {
  return core.Send({id.value, AsBytes(text)}).status;
}

client::Status Application::Commit(std::vector<std::pair<AssociationId, std::string>> sends,
                                   std::string_view checkpoint) {
  std::vector<client::Outgoing> outgoing;
  for (const auto& [id, text] : sends) outgoing.push_back({id.value, AsBytes(text)});
  return core.Commit(outgoing, AsBytes(checkpoint)).status;
}

Application& Site::Start(client::Options options) {
  if (options.application.empty()) options.application = "app";
  if (options.pair.empty()) options.pair = "site";
  options.endpoints = {"a", "b"};
  return applications.emplace_back(std::move(options), ++started_);
}

Application& Site::StartOwner(client::Options options) {
  Application& application = Start(std::move(options));
  Run(300ms);
  EXPECT_THAT(application.Receive(1), ElementsAre(::testing::StartsWith("resumed")));
  return application;
}

void Site::Kill(Application& application) {
  application.Disconnect(now, machines);
  applications.remove_if([&](const Application& other) { return &other == &application; });
}

void Site::Run(Duration duration) {
  for (const Instant end = now + duration; now < end; now += 1ms) {
    for (Application& application : applications) application.Step(now, machines);
    const bool in_touch = !machines[0].silent && !machines[1].silent && !machines_are_apart;
    a().mate = in_touch ? &b() : nullptr;
    b().mate = in_touch ? &a() : nullptr;
    for (Machine& machine : machines) {
      if (!machine.silent) machine.gateway->Turn(now);
    }
  }
}

void Site::Reboot(size_t machine) {
  a().mate = b().mate = nullptr;
  machines[machine].gateway.emplace("site", 100 * ++machines[machine].boot + machine);
  machines[machine].silent = false;
}

void Site::TakeOver() {
  machines[0].silent = true;
  b().Serve(now, kFirst, {2}, a().replicated());
}

void Site::ColdStart() {
  machines[0].silent = true;
  b().former = kFirst;
  b().Serve(now, kSecond, kSecond.first_epoch);
}

}  // namespace hitless::mailbox::testing
