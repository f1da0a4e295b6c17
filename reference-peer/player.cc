#include "player.h"

#include <poll.h>
#include <sys/prctl.h>

#include <sstream>

#include "require.h"

namespace hitless::peer {
namespace {

constexpr int kEntriesPerTurn = 64;
constexpr Time kSweepInterval = 50ms;

std::optional<Kind> ActionNamed(const std::string& name) {
  static const std::map<std::string, Kind> kActions = {{"open", Kind::kOpen},
                                                       {"close", Kind::kClose},
                                                       {"abort", Kind::kAbort},
                                                       {"stop-reading", Kind::kStopReading},
                                                       {"resume-reading", Kind::kResumeReading},
                                                       {"wake", Kind::kWake},
                                                       {"quit", Kind::kQuit}};
  const auto found = kActions.find(name);
  return found == kActions.end() ? std::nullopt : std::optional(found->second);
}

int64_t Number(const std::string& word) {
  int64_t number = 0;
  std::istringstream text(word);
  if (!(text >> number) || !text.eof()) Fail("not a number: '" + word + "'");
  return number;
}

}  // namespace

Player::Player(const Options& options)
    : options_(options),
      console_(options.control),
      clock_(options.clock == "realtime" ? CLOCK_REALTIME : CLOCK_MONOTONIC),
      recorder_(clock_, std::chrono::milliseconds(options.flush_ms)),
      endpoint_(options, clock_, recorder_, turn_) {
  recorder_.WriteTo(options.record);
  recorder_.Add(Kind::kLaunched, {.association = kEveryAssociation});
  for (const std::string& path : options.schedules) schedule_.Append(path);
}

void Player::Run() {
  prctl(PR_SET_TIMERSLACK, options_.slack_us * 1000UL);  // Only now, or the stack's timer thread would inherit it.
  Console::Print("ready");
  for (const std::string& command : options_.commands) Obey(command);
  for (;;) {
    Time now = clock_.Now();
    const Time deadline = std::min({next_due(), endpoint_.next_alarm(), last_sweep_ + kSweepInterval});
    recorder_.FlushIfDue(now);
    WaitAndRead(std::clamp(deadline - now, 0ns, kSweepInterval));
    now = clock_.Now();
    PlayDueEntries(now);
    endpoint_.RingAlarms(now);
    DoChores(now);
  }
}

Time Player::next_due() const {
  return origin_ && schedule_.next() ? *origin_ + Time(schedule_.next()->due_ns) : Time::max();
}

void Player::PlayDueEntries(Time now) {
  for (int played = 0; played < kEntriesPerTurn && next_due() <= now; ++played, schedule_.Advance()) {
    late_max_ = std::max(late_max_, now - next_due());
    Entry action = *schedule_.next();
    action.due_ns = next_due().count();
    Apply(action);
  }
}

void Player::DoChores(Time now) {
  if (std::chrono::abs(now - last_sweep_) >= kSweepInterval) {
    last_sweep_ = now;
    endpoint_.stack().Sweep();
  }
  if (options_.status_ms > 0 && std::chrono::abs(now - last_status_) >= std::chrono::milliseconds(options_.status_ms)) {
    last_status_ = now;
    PrintStatus();
  }
}

void Player::WaitAndRead(Time timeout) {
  pollfd sources[] = {
      {endpoint_.stack().descriptor(), POLLIN, 0}, {console_.input(), POLLIN, 0}, {console_.signals(), POLLIN, 0}};
  const timespec limit{0, timeout.count()};
  my_turn_.unlock();
  ppoll(sources, std::size(sources), &limit, nullptr);
  my_turn_.lock();
  if (sources[0].revents != 0) endpoint_.stack().Read();
  if (sources[1].revents != 0) {
    for (const std::string& line : console_.ReadLines()) Obey(line);
  }
  if (sources[2].revents != 0) Obey("quit");
}

void Player::Obey(const std::string& line) {
  std::string verb, first, second;
  std::istringstream(line) >> verb >> first >> second;
  if (verb.empty()) return;
  if (const std::optional<Kind> kind = ActionNamed(verb)) {
    return Apply(
        {.association = first.empty() ? kEveryAssociation : static_cast<uint32_t>(Number(first)), .kind = *kind});
  }
  if (verb == "start") return Start(Time(Number(first)), second.empty() ? Time::min() : Time(Number(second)));
  if (verb == "play") return schedule_.Append(first);
  if (verb == "record") return recorder_.WriteTo(first);
  if (verb == "clock") return clock_.Learn(Time(Number(first)));
  if (verb == "add-address") return endpoint_.SetBound(first, true);
  if (verb == "remove-address") return endpoint_.SetBound(first, false);
  if (verb == "ask-primary") return endpoint_.AskPrimary(first);
  if (verb == "status") return PrintStatus();
  Fail("unknown command: " + line);
}

void Player::Start(Time origin, Time skip) {
  origin_ = origin;
  while (schedule_.next() && Time(schedule_.next()->due_ns) < skip) schedule_.Advance();
  recorder_.Add(Kind::kStarted, {.due_ns = origin.count(), .association = kEveryAssociation});
}

void Player::Apply(const Entry& action) {
  if (action.kind == Kind::kWake) {
    awake_ = true;
    recorder_.Add(Kind::kWake, {.association = kEveryAssociation});
  } else if (action.kind == Kind::kQuit) {
    recorder_.Add(Kind::kQuit, {.association = kEveryAssociation});
    recorder_.Flush();
    _exit(0);
  } else if (action.kind == Kind::kSend && (action.flags & kDormant) && !awake_) {
    recorder_.Add(Kind::kNotOffered, action);
  } else {
    endpoint_.Apply(action);
  }
}

void Player::PrintStatus() {
  recorder_.Flush();  // The record is never behind the status.
  const StackCounters stack = endpoint_.stack().Counters();
  const std::pair<const char*, uint64_t> fields[] = {
      {"time_ns", clock_.Now().count()},
      {"associations", endpoint_.size()},
      {"up", endpoint_.CountUp()},
      {"playing", schedule_.next().has_value()},
      {"queued", endpoint_.queued()},
      {"sent", recorder_.count(Kind::kSent)},
      {"received", recorder_.count(Kind::kReceived)},
      {"not_offered", recorder_.count(Kind::kNotOffered)},
      {"dropped", recorder_.count(Kind::kDropped)},
      {"send_failed", recorder_.count(Kind::kSendFailed)},
      {"lost", recorder_.count(Kind::kLost)},
      {"corrupt", recorder_.corrupt()},
      {"late_max_ns", late_max_.count()},
      {"timeouts", stack.timeouts},
      {"fast_retransmits", stack.fast_retransmits},
  };
  std::string json;
  for (const auto& [name, value] : fields) {
    json += (json.empty() ? "{\"" : ", \"") + std::string(name) + "\": " + std::to_string(value);
  }
  Console::Print(json + "}");
}

}  // namespace hitless::peer
