#include "endpoint.h"

#include <fstream>
#include <sstream>

#include "require.h"

namespace hitless::peer {
namespace {

constexpr int kAlarmsPerTurn = 64;

std::map<uint16_t, std::vector<Association::Line>> ReadLinesByPort(const std::string& path) {
  std::ifstream file(path);
  if (!file) Require(-1, path);
  std::map<uint16_t, std::vector<Association::Line>> lines;
  for (std::string text; std::getline(file, text);) {
    if (text.empty()) continue;
    Association::Line line{};
    uint16_t remote_port = 0;
    std::string hosts, role;
    std::istringstream(text) >> line.index >> line.local_port >> remote_port >> hosts >> role;
    if (role != "dial" && role != "listen") Fail(path + ": bad line: " + text);
    line.dials = role == "dial";
    std::istringstream list(hosts);
    for (std::string host; std::getline(list, host, ',');) line.remote.push_back(Address::Parse(host, remote_port));
    lines[line.local_port].push_back(line);
  }
  return lines;
}

}  // namespace

Endpoint::Endpoint(const Options& options, const Clock& clock, Recorder& recorder, std::mutex& turn)
    : stack_(options.stack == "linux" ? MakeLinuxStack(options, *this) : MakeUsrsctpStack(options, *this, turn)),
      shared_{options, clock, recorder, *stack_} {
  for (const auto& [port, lines] : ReadLinesByPort(options.associations)) OpenSocket(port, lines);
}

void Endpoint::OpenSocket(uint16_t port, const std::vector<Association::Line>& lines) {
  const auto socket = static_cast<SocketNumber>(ports_.size());
  bool listening = false;
  for (const Association::Line& line : lines) {
    const auto [place, fresh] = associations_.try_emplace(line.index, shared_, line, socket);
    if (!fresh || line.index == kEveryAssociation) Fail("association " + std::to_string(line.index) + " is taken");
    if (line.dials) continue;
    listening = true;
    for (const Address& remote : line.remote) listening_for_[{socket, remote}] = &place->second;
  }
  ports_.push_back(port);
  std::vector<Address> local;
  for (const std::string& host : shared_.options.addresses) local.push_back(Address::Parse(host, port));
  stack_->OpenSocket(local, listening);
}

void Endpoint::Apply(const Entry& action) {
  if (action.association == kEveryAssociation && action.kind != Kind::kSend) {
    for (auto& [index, association] : associations_) Apply({.association = index, .kind = action.kind}, association);
    return;
  }
  const auto found = associations_.find(action.association);
  if (found == associations_.end()) Fail("no association " + std::to_string(action.association));
  Apply(action, found->second);
}

void Endpoint::Apply(const Entry& action, Association& association) {
  switch (action.kind) {
    case Kind::kSend:
      if (action.size < kSmallestMessage || action.size > kLargestMessage) Fail("a scheduled size is out of range");
      return association.Offer(action);
    case Kind::kOpen:
      return association.Open();
    case Kind::kClose:
      return association.Close();
    case Kind::kAbort:
      return association.Abort();
    case Kind::kStopReading:
    case Kind::kResumeReading:
      shared_.recorder.Add(action.kind, {.association = action.association});
      return stack_->SetReading(association.socket(), action.kind == Kind::kResumeReading);
    default:
      Fail("no action has kind " + std::to_string(static_cast<int>(action.kind)));
  }
}

void Endpoint::SetBound(const std::string& host, bool bound) {
  for (SocketNumber socket = 0; socket < ports_.size(); ++socket) {
    Require(-stack_->SetBound(socket, Address::Parse(host, ports_[socket]), bound), "bindx " + host);
  }
}

void Endpoint::AskPrimary(const std::string& host) {
  for (const auto& [index, association] : associations_) {
    if (!association.up()) continue;
    const Address local = Address::Parse(host, ports_[association.socket()]);
    Require(-stack_->AskPrimary(association.handle(), local), "ask-primary " + host);
  }
}

void Endpoint::RingAlarms(Time now) {
  for (int rung = 0; rung < kAlarmsPerTurn && next_alarm() <= now; ++rung) {
    shared_.alarms.extract(shared_.alarms.begin()).value().second->OnAlarm();
  }
}

size_t Endpoint::CountUp() const {
  return std::count_if(associations_.begin(), associations_.end(), [](const auto& item) { return item.second.up(); });
}

void Endpoint::OnPiece(const Piece& piece) {
  const auto found = shared_.by_handle.find(piece.handle);
  if (found != shared_.by_handle.end()) return found->second->OnPiece(piece);
  shared_.recorder.Add(
      Kind::kReceived,
      {.association = kEveryAssociation, .size = static_cast<uint32_t>(piece.bytes.size()), .flags = kMisrouted});
}

void Endpoint::OnEvent(const Event& event) {
  const auto found = shared_.by_handle.find(event.handle);
  if (found != shared_.by_handle.end()) return found->second->OnEvent(event);
  if (Association* association = event.entry.kind == Kind::kUp ? Recognize(event) : nullptr) {
    association->Adopt(event.handle);
    return association->OnEvent(event);
  }
  Entry entry = event.entry;
  entry.association = kEveryAssociation;
  shared_.recorder.Add(entry.kind, entry);
  if (entry.kind == Kind::kUp) stack_->Abort(event.handle);
}

Association* Endpoint::Recognize(const Event& event) const {
  for (const Address& pattern : {event.remote, Address{event.remote.host, 0}}) {
    const auto found = listening_for_.find({event.handle.socket, pattern});
    if (found != listening_for_.end()) return found->second;
  }
  return nullptr;
}

}  // namespace hitless::peer
