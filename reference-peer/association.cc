#include "association.h"

#include <cerrno>
#include <utility>

namespace hitless::peer {
namespace {

constexpr int kSendsPerTurn = 64;
constexpr size_t kLargestReassembly = 16 * kLargestMessage;

bool MeansNoRoom(int error) { return error == EAGAIN || error == ENOBUFS || error == ENOMEM; }

bool IsCutShort(std::span<const uint8_t> payload) {
  PayloadHeader header;
  if (payload.size() < sizeof header) return false;
  std::memcpy(&header, payload.data(), sizeof header);
  return header.check == static_cast<uint32_t>(PayloadSeed(header)) && header.size > payload.size();
}

}  // namespace

void Association::Open() {
  Note(Kind::kOpen);
  wanted_ = true;
  if (state_ == State::kDown) PlanDial(0ns);
}

void Association::Close() {
  Note(Kind::kClose);
  wanted_ = false;
  if (state_ != State::kUp) return;
  state_ = State::kDraining;
  SendWaiting();
}

void Association::Abort() {
  Note(Kind::kAbort);
  wanted_ = false;
  if (state_ < State::kUp) return;
  state_ = State::kEnding;
  DropWaiting();
  shared_.stack.Abort(handle_);  // It fails only if the association has ended already, and then an event follows.
}

void Association::PlanDial(Time pause) {
  if (!line_.dials || !wanted_) return;
  state_ = State::kWaitingToDial;
  const Time slot = std::max(shared_.next_dial_slot, shared_.clock.Now());
  shared_.next_dial_slot = slot + Time(1s) / shared_.options.dials_per_s;
  SetAlarm(slot + pause);
}

void Association::Dial() {
  state_ = State::kDown;
  if (!wanted_) return;
  std::vector<Address> remote = line_.remote;
  std::rotate(remote.begin(), remote.begin() + static_cast<ptrdiff_t>(next_remote_), remote.end());
  if (!shared_.options.dial_together) remote.resize(1);
  Note(Kind::kDialed, {.stream = static_cast<uint16_t>(next_remote_)});
  Handle handle;
  if (const int error = shared_.stack.Dial(socket_, remote, handle); error != 0) {
    Note(Kind::kDialFailed, {.protocol = static_cast<uint32_t>(error)});
    // These two mean that the stack has not quite forgotten the last lifetime, which is not the address's fault.
    return error == EALREADY || error == EISCONN ? PlanDial(10ms) : OnDown(true);
  }
  Adopt(handle);
  state_ = State::kDialing;
}

// The previous handle stays known, because Linux gives back failed sends after it has reported the end.
void Association::Adopt(Handle handle) {
  if (const auto oldest = shared_.by_handle.find(previous_handle_);
      oldest != shared_.by_handle.end() && oldest->second == this && previous_handle_ != handle_) {
    shared_.by_handle.erase(oldest);
  }
  previous_handle_ = std::exchange(handle_, handle);
  shared_.by_handle[handle] = this;
}

void Association::OnEvent(const Event& event) {
  Entry entry = event.entry;
  if (entry.kind == Kind::kSendFailed) {
    entry.id = last_sent_id_ - static_cast<uint32_t>(last_sent_id_ - entry.id);
  } else if (entry.kind == Kind::kPathChanged) {
    entry.stream = 0xFFFF;
    for (size_t i = 0; i < line_.remote.size(); ++i) {
      if (line_.remote[i].host == event.path.host) entry.stream = static_cast<uint16_t>(i);
    }
  }
  if (entry.kind == Kind::kPartialDeliveryAborted) cut_short_.reset();
  ReportCutShort();
  Note(entry.kind, entry);
  if (event.handle != handle_) return;
  switch (entry.kind) {
    case Kind::kUp:
      state_ = line_.dials && !wanted_ ? State::kDraining : State::kUp;
      return SendWaiting();
    case Kind::kShutdownReceived:
      state_ = State::kEnding;
      return DropWaiting();
    case Kind::kRestarted:
    case Kind::kPartialDeliveryAborted:
      return partial_.clear();
    case Kind::kClosed:
    case Kind::kLost:
    case Kind::kDialFailed:
      return OnDown(state_ != State::kEnding && entry.kind != Kind::kClosed);
    default:
      return;
  }
}

void Association::OnDown(bool failed) {
  state_ = State::kDown;
  DropWaiting();
  partial_.clear();
  if (failed) next_remote_ = (next_remote_ + 1) % line_.remote.size();
  PlanDial(std::chrono::milliseconds(failed ? shared_.options.redial_ms : 0));
}

void Association::OnAlarm() {
  if (state_ == State::kWaitingToDial) return Dial();
  SendWaiting();
}

void Association::Offer(const Entry& message, std::span<const uint8_t> echo) {
  if (state_ != State::kUp) return Note(Kind::kNotOffered, message);
  if (waiting_.empty() && TrySend(message, echo)) return;
  if (shared_.queued >= shared_.options.queue_limit) {
    Entry refused = message;
    refused.protocol = ENOBUFS;
    return Note(Kind::kDropped, refused);
  }
  ++shared_.queued;
  waiting_.push_back({message, {echo.begin(), echo.end()}});
  waiting_.back().message.flags |= kWaited;
  if (waiting_.size() > 1) return;
  blocked_since_ = shared_.clock.Now();
  RetryLater();
}

// Returns false if the stack has no room.
bool Association::TrySend(const Entry& message, std::span<const uint8_t> echo) {
  if (echo.empty()) {
    if (shared_.payload.size() < message.size) shared_.payload.resize(message.size);
    WritePayload(message, shared_.payload.data());
  }
  const Time now = shared_.clock.Now();
  const int error = shared_.stack.Send(handle_, message, echo.empty() ? shared_.payload.data() : echo.data());
  if (MeansNoRoom(error)) return false;
  Entry outcome = message;
  if (error != 0) outcome.protocol = error;
  shared_.recorder.Add(error == 0 ? Kind::kSent : Kind::kDropped, outcome, now);
  last_sent_id_ = std::max(last_sent_id_, message.id);
  return true;
}

void Association::SendWaiting() {
  for (int sends = 0; !waiting_.empty(); ++sends) {
    if (sends == kSendsPerTurn) return SetAlarm(shared_.clock.Now());
    if (!TrySend(waiting_.front().message, waiting_.front().echo)) return RetryLater();
    waiting_.pop_front();
    --shared_.queued;
    blocked_since_ = Time::max();
  }
  if (state_ != State::kDraining) return;
  if (MeansNoRoom(shared_.stack.Shutdown(handle_))) return RetryLater();
  state_ = State::kEnding;
}

// Neither stack says which association of a socket has room again. Polling at a sixteenth of the time blocked so far
// adds little to a wait, and keeps thousands of stalled associations cheap.
void Association::RetryLater() {
  const Time now = shared_.clock.Now();
  blocked_since_ = std::min(blocked_since_, now);
  SetAlarm(now + std::clamp<Time>((now - blocked_since_) / 16, 500us, 50ms));
}

void Association::DropWaiting() {
  for (Waiting& waiting : waiting_) {
    waiting.message.protocol = ENOTCONN;
    Note(Kind::kDropped, waiting.message);
  }
  shared_.queued -= waiting_.size();
  waiting_.clear();
}

void Association::OnPiece(const Piece& piece) {
  ReportCutShort();
  const std::pair key(piece.stream, piece.unordered);
  if (piece.last && !partial_.contains(key)) return Receive(piece, piece.bytes);
  std::vector<uint8_t>& whole = partial_[key];
  whole.insert(whole.end(), piece.bytes.begin(), piece.bytes.end());
  if (!piece.last && whole.size() < kLargestReassembly) return;
  Receive(piece, whole);
  partial_.erase(key);
}

void Association::Receive(const Piece& piece, std::span<const uint8_t> payload) {
  const uint8_t ordering = piece.unordered ? kUnordered : 0;
  Entry message{.association = line_.index,
                .size = static_cast<uint32_t>(payload.size()),
                .protocol = piece.protocol,
                .stream = piece.stream,
                .flags = ordering};
  std::memcpy(&message.id, payload.data(), std::min(payload.size(), sizeof message.id));
  if (const std::optional<PayloadHeader> header = CheckPayload(payload)) {
    message.due_ns = header->due_ns;
    if (header->association != line_.index || header->stream != piece.stream || header->flags != ordering) {
      message.flags |= kMisrouted;
    }
  } else {
    message.flags |= kCorrupt;
    if (IsCutShort(payload)) {
      cut_short_ = message;
      return;
    }
  }
  Note(Kind::kReceived, message);
  message.flags = ordering | kEchoed;
  if (shared_.options.echo) Offer(message, payload);
}

// usrsctp marks the end of a half-delivered message when its association ends, and says so only in the next event. So a
// message that is too short counts as corrupt once anything else has followed it.
void Association::ReportCutShort() {
  if (cut_short_) Note(Kind::kReceived, *std::exchange(cut_short_, std::nullopt));
}

void Association::SetAlarm(Time time) {
  shared_.alarms.erase({alarm_, this});
  alarm_ = time;
  shared_.alarms.emplace(time, this);
}

void Association::Note(Kind kind, Entry entry) {
  entry.association = line_.index;
  shared_.recorder.Add(kind, entry);
}

}  // namespace hitless::peer
