#include "player.h"

#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <iostream>
#include <sstream>

namespace hitless::lean {
namespace {

using peer::Kind;

// While there is traffic it looks this often, and nobody pays for waking it. Half of this adds to every wait.
constexpr Nanoseconds kRound = kMillisecond;
constexpr Nanoseconds kTimerStep = 5 * kMillisecond;
constexpr size_t kDialsPerStep = 64;
constexpr int kBatchesPerRound = 8;

Nanoseconds Now() { return std::chrono::system_clock::now().time_since_epoch().count(); }

std::optional<peer::Entry> ReadEntry(std::istream& schedule) {
  peer::Entry entry;
  return schedule.read(reinterpret_cast<char*>(&entry), sizeof entry) ? std::optional(entry) : std::nullopt;
}

}  // namespace

Player::Player(Host& host, std::istream& table, const std::string& schedule)
    : host_(host), schedule_(schedule, std::ios::binary), next_(ReadEntry(schedule_)) {
  uint32_t index;
  uint16_t local_port;
  uint16_t remote_port;
  for (std::string addresses, verb; table >> index >> local_port >> remote_port >> addresses >> verb;) {
    if (verb != "dial" || by_port_[local_port]) throw std::runtime_error("it only dials, from a port for each");
    std::vector<in_addr_t> remotes;
    std::istringstream list(addresses);
    for (std::string address; std::getline(list, address, ',');) remotes.push_back(inet_addr(address.c_str()));
    by_index_[index] = by_port_[local_port] =
        &members_.emplace_back(Member{{host, index, local_port, remote_port, remotes}, members_.size()});
  }
  timers_.assign(members_.size(), kNever);
}

void Player::Run() {
  host_.now = Now();
  host_.Record(Kind::kLaunched, {.association = peer::kEveryAssociation});
  std::cout << "ready" << std::endl;
  for (; !quitting_; Wait()) Round();
  host_.Record(Kind::kQuit, {.association = peer::kEveryAssociation});
}

void Player::Round() {
  const auto take = [this](in_addr_t from, Bytes packet) {
    Member* const member = by_port_[Get16(packet, 2)];
    if (member == nullptr) return;
    member->association.OnPacket(from, packet);
    Touch(*member);
  };
  for (int batch = 0; batch < kBatchesPerRound; ++batch) {
    host_.now = Now();
    if (!host_.port.Receive(take)) break;
  }
  Play();
  if (!touched_.empty()) busy_at_ = host_.now;
  if (host_.now >= timers_at_) ExpireTimers();
  for (Member* member : touched_) {
    member->touched = false;
    member->association.Flush();
    timers_[member->place] = member->association.next_timer();
  }
  touched_.clear();
  host_.port.Flush();
}

void Player::ExpireTimers() {
  timers_at_ = host_.now + kTimerStep;
  for (const size_t goal = opening_ ? std::min(members_.size(), dialled_ + kDialsPerStep) : 0; dialled_ < goal;) {
    Member& member = members_[dialled_++];
    member.association.Dial();
    Touch(member);
  }
  for (size_t place = 0; place < timers_.size(); ++place) {
    if (timers_[place] > host_.now) continue;
    members_[place].association.ExpireTimers();
    Touch(members_[place]);
  }
}

void Player::Wait() {
  const bool busy = host_.now - busy_at_ < kTimerStep;
  const Nanoseconds next_due = next_ && origin_ != kNever ? origin_ + next_->due_ns : kNever;
  const Nanoseconds until = busy ? host_.now + kRound : std::min(timers_at_, next_due);
  const timespec timeout{.tv_nsec = std::max<Nanoseconds>(0, until - Now())};
  std::array<pollfd, 2> watched{{{STDIN_FILENO, POLLIN}, {host_.port.descriptor(), POLLIN}}};
  if (ppoll(watched.data(), busy ? 1 : 2, &timeout, nullptr) > 0 && watched[0].revents != 0) ReadCommands();
}

void Player::Touch(Member& member) {
  if (!std::exchange(member.touched, true)) touched_.push_back(&member);
}

void Player::Play() {
  for (; next_ && next_->due_ns <= host_.now - origin_; next_ = ReadEntry(schedule_)) {
    if (next_->kind != Kind::kSend || next_->size > kLargestMessage) {
      throw std::runtime_error("it only sends, and only messages that fit one packet");
    }
    next_->due_ns += origin_;
    if ((next_->flags & peer::kDormant) != 0 && !awake_) {
      host_.Record(Kind::kNotOffered, *next_);
      continue;
    }
    Member& member = *by_index_.at(next_->association);
    member.association.Offer(*next_);
    Touch(member);
  }
}

void Player::ReadCommands() {
  std::array<char, 256> buffer;
  const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
  quitting_ = size <= 0;
  commands_.append(buffer.data(), std::max<ssize_t>(size, 0));
  host_.now = Now();
  for (size_t end; (end = commands_.find('\n')) != std::string::npos; commands_.erase(0, end + 1)) {
    Obey(commands_.substr(0, end));
  }
}

void Player::Obey(const std::string& line) {
  std::istringstream words(line);
  std::string command;
  words >> command;
  if (command == "status") {
    PrintStatus();
  } else if (command == "start" && words >> origin_) {
    host_.Record(Kind::kStarted, {.due_ns = origin_, .association = peer::kEveryAssociation});
  } else if (line == "open") {
    opening_ = true;
  } else if (line == "wake") {
    awake_ = true;
  } else if (line == "quit") {
    quitting_ = true;
  } else {
    throw std::runtime_error("it has no command `" + line + "`");
  }
}

void Player::PrintStatus() const {
  size_t up = 0;
  size_t queued = 0;
  for (const Member& member : members_) {
    up += member.association.is_up();
    queued += member.association.queued();
  }
  std::cout << "{\"up\": " << up << ", \"playing\": " << next_.has_value() << ", \"queued\": " << queued
            << ", \"sent\": " << host_.count(Kind::kSent) << ", \"received\": " << host_.count(Kind::kReceived)
            << ", \"lost\": " << host_.count(Kind::kLost) << '}' << std::endl;
}

}  // namespace hitless::lean
