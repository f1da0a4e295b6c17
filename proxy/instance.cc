#include "proxy/instance.h"

namespace hitless::proxy {

Instance::Instance(PoolSettings settings, client::Options options, client::Transport& endpoints, Random& random,
                   EventLog& log)
    : settings_(std::move(settings)), options_(std::move(options)), endpoints_(endpoints), random_(random), log_(log) {
  options_.application = settings_.name;
  options_.per_association = true;
  BeginAnew();
}

void Instance::Dial(size_t endpoint) {
  const bool must_wait = endpoint == kMate && !is_beside_primary_;
  if (endpoint == kMate) owes_dial_ = must_wait;
  if (!must_wait) endpoints_.Dial(endpoint);
}

void Instance::HangUp(size_t endpoint) {
  if (endpoint == kMate) owes_dial_ = false;
  endpoints_.HangUp(endpoint);
}

void Instance::BeginAnew() {
  for (OpenCommand& open : std::exchange(commands_, {}))
    open.done("the primary has changed meanwhile, so the command may not have taken effect");
  pool_.reset();
  for (size_t endpoint = 0; endpoint < options_.endpoints.size(); ++endpoint) HangUp(endpoint);
  core_.emplace(options_, static_cast<client::Transport&>(*this), random_, client::Core::Place::kInside);
}

Instant Instance::Turn(Instant now, int64_t time, bool is_beside_primary, FormatLevel format) {
  constexpr Duration kLongestStep = 250ms;
  awake_ += std::min(now - std::exchange(last_turn_, now).value_or(now), kLongestStep);
  if (std::exchange(is_beside_primary_, is_beside_primary) && !is_beside_primary) BeginAnew();
  if (owes_dial_) Dial(kMate);
  format_ = format;

  core_->WatchSilence(now);
  Instant due = kNever;
  if (core_->IsStranded(now) || !Receive(time) || !Work(time, due)) BeginAnew();
  const Instant flush_due = core_->Flush(now);
  if (core_->readable() && !(pool_ && pool_->is_held_up())) return now;
  return std::min(flush_due, due == kNever ? kNever : now + (due - awake_));
}

bool Instance::Receive(int64_t time) {
  constexpr size_t kMostEvents = 2048;
  if (pool_ && pool_->is_held_up()) return true;
  events_.clear();
  core_->Receive(events_, kMostEvents);
  std::span<client::Event> events = events_;
  for (const client::Event& event : events) {
    if (event.As<client::Deposed>() || event.As<client::Lost>()) return false;
    if (const auto* const refused = event.As<client::Refused>()) {
      log_.Write(Severity::kWarning, "pool_refused",
                 fmt::format("{} refuses the pool '{}': {}.", refused->endpoint, settings_.name, refused->reason));
    }
  }
  const auto resumed =
      std::ranges::find_if(events, [](const auto& each) { return each.template As<client::Resumed>(); });
  if (resumed != events.end()) {
    pool_ = std::make_unique<Pool>(Pool::Host{settings_, *core_, random_, log_, counters_, format_}, awake_, time,
                                   table_limit_, std::get<client::Resumed>(std::move(resumed->what)));
    events = {resumed + 1, events.end()};
  }
  if (pool_) pool_->OnEvents(awake_, time, events);
  return true;
}

bool Instance::Work(int64_t time, Instant& due) {
  const bool may_change = !pool_ || !pool_->is_held_up();
  if (next_settings_ && may_change) {
    settings_ = *std::exchange(next_settings_, std::nullopt);
    if (pool_) pool_->Reconfigure();
  }
  if (!pool_) return true;
  std::erase_if(commands_, [&](OpenCommand& open) {
    const std::optional<std::string> objection =
        open.verify == 0 && may_change ? pool_->Execute(open.command) : std::nullopt;
    const bool is_done = objection || (open.verify != 0 && core_->IsVerified(open.verify));
    if (is_done) open.done(objection);
    return is_done;
  });

  const client::Result result = pool_->Step(awake_, time, due);
  for (OpenCommand& open : commands_) {
    if (open.verify == 0 && may_change && !pool_->is_held_up()) open.verify = core_->Verify();
  }
  // A small disk lowers the table's limit. The next ownership holds fewer messages, and lets the others wait.
  constexpr size_t kLeastTableLimit = kMiB;
  if (result.status == client::Status::kTableFull) table_limit_ = std::max(pool_->table_used() / 2, kLeastTableLimit);
  if (!result && result.status != client::Status::kNotOwner) {
    log_.Write(Severity::kAlarm, "pool_commit_refused",
               fmt::format("The pool '{}' goes back to its last commit: {}.", settings_.name,
                           result.reason.empty() ? "its table is full" : result.reason));
  }
  return static_cast<bool>(result);
}

void Instance::Reconfigure(PoolSettings settings) { next_settings_ = std::move(settings); }

void Instance::Execute(Command command, Done done) {
  if (!pool_) return done("this machine is not the primary, or has only just become it");
  commands_.push_back({std::move(command), std::move(done)});
}

std::optional<Status> Instance::status() const { return pool_ ? std::optional(pool_->status()) : std::nullopt; }

}  // namespace hitless::proxy
