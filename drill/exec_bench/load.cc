// The peers of a program under `hitless exec`: an application of a gateway of its own, which numbers every message.
//
// It says `ready`, and then obeys `run RATE WINDOW SECONDS PATIENCE` and `stop` on its standard input. With a rate of
// zero it keeps WINDOW messages in flight. Each run ends with a line of JSON. A request and its answer count as two.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <random>

#include "dialects.h"
#include "hitless/client.h"

namespace hitless::exec_bench {
namespace {

using namespace std::chrono_literals;
using Kind = Dialect::Heard::Kind;

constexpr double kWarmUp = 0.5;  // seconds, as all times here

double Now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

struct Settings {
  std::string endpoint, address, dialect;
  uint16_t port = 0;
  size_t links = 2;
  size_t group = 1;
  bool is_uneven = false;
};

// What has become of the messages of one run.
class Run {
 public:
  struct Plan {
    double rate = 0, window = 0, seconds = 0, patience = 0;
  };

  Run(const Plan& plan, uint32_t first, double now)
      : plan_(plan), first_(first), began_(now), until_(now + plan.seconds), last_arrival_(now) {}

  uint32_t next_number() const { return first_ + sent_.size(); }
  bool is_paced() const { return plan_.rate > 0; }
  bool WantsMore(double now) const {
    const auto sent = static_cast<double>(sent_.size());
    return now < until_ && (is_paced() ? sent < (now - began_) * plan_.rate : sent - done_ < plan_.window);
  }
  bool IsOver(double now) const {
    return now > std::max(last_arrival_, until_) + (done_ == sent_.size() ? 0.1 : plan_.patience);
  }
  void Stop(double now) { until_ = now; }
  void OnSent(double now, size_t link) { sent_.push_back({now, static_cast<uint32_t>(link)}); }

  void OnHeard(double now, size_t link, const Dialect::Heard& heard) {
    const uint32_t index = heard.number - first_;
    if (index >= sent_.size()) return;
    Sent& sent = sent_[index];
    rejected_ += heard.kind == Kind::kRejected ? 1 : 0;
    if (std::exchange(heard.kind == Kind::kHalfway ? sent.is_halfway : sent.is_done, true)) {
      ++(heard.is_marked ? marked_repeats_ : repeated_);
      return;
    }
    uint32_t& newest = newest_[{sent.link, link}];
    reordered_ += index < newest ? 1 : 0;
    newest = std::max(newest, index);
    counted_ += now >= began_ + kWarmUp && now < until_ ? 1 : 0;
    gap_ = std::max(gap_, now - std::exchange(last_arrival_, now));
    if (heard.kind == Kind::kHalfway) return;
    ++done_;
    if (sent.at >= began_ + kWarmUp) latencies_.push_back(static_cast<float>(now - sent.at));
  }

  std::string Report(size_t ends) {
    std::ranges::sort(latencies_);
    const auto milliseconds = [&](double part) {
      return latencies_.empty() ? 0 : 1e3 * latencies_[static_cast<size_t>(part * (latencies_.size() - 1))];
    };
    std::vector<uint32_t> missing;
    for (uint32_t index = 0; index < sent_.size(); ++index) {
      if (!sent_[index].is_done) missing.push_back(first_ + index);
    }
    return fmt::format(R"({{"sent": {}, "per_s": {:.0f}, "p50_ms": {:.2f}, "p99_ms": {:.2f}, "max_ms": {:.0f}, )"
                       R"("gap_ms": {:.0f}, "repeated": {}, "marked_repeats": {}, "reordered": {}, "rejected": {}, )"
                       R"("ends": {}, "missing": [{}]}})",
                       sent_.size(), counted_ / (until_ - began_ - kWarmUp), milliseconds(0.5), milliseconds(0.99),
                       milliseconds(1), gap_ * 1e3, repeated_, marked_repeats_, reordered_, rejected_, ends,
                       fmt::join(missing, ", "));
  }

 private:
  struct Sent {
    double at = 0;
    uint32_t link = 0;
    bool is_halfway = false;
    bool is_done = false;
  };

  Plan plan_;
  uint32_t first_;
  double began_, until_, last_arrival_;
  std::deque<Sent> sent_;
  std::deque<float> latencies_;
  absl::flat_hash_map<std::pair<size_t, size_t>, uint32_t> newest_;  // by sender and receiver
  size_t done_ = 0, counted_ = 0, repeated_ = 0, marked_repeats_ = 0, reordered_ = 0, rejected_ = 0;
  double gap_ = 0;
};

class Peers {
 public:
  Peers(const Settings& settings, client::Client& client, Dialect& dialect)
      : settings_(settings), client_(client), dialect_(dialect), links_(settings.links) {}

  // Returns false at the end of the standard input.
  bool Turn() {
    const bool any = client_.Receive(events_, run_ && run_->is_paced() ? 200us : 2ms);
    const double now = Now();
    for (size_t i = 0; any && i < events_.size(); ++i) OnEvent(now, events_[i]);
    constexpr size_t kOpeningAtOnce = 4;
    while (is_owner_ && dialled_ < std::min(links_.size(), ready_ + kOpeningAtOnce) && Dial(dialled_)) ++dialled_;
    if (any) heard_at_ = now;
    if (ready_ == links_.size() && now > heard_at_ + 0.3 && !std::exchange(is_announced_, true)) Say("ready");
    while (run_ && run_->WantsMore(now) && SendNext()) {
    }
    if (run_ && run_->IsOver(now)) {
      next_number_ = run_->next_number();
      Say(run_->Report(ends_));
      run_.reset();
    }
    return now < looked_at_ + 0.005 || Obey(looked_at_ = now);
  }

 private:
  static void Say(const std::string& line) { std::cout << line << std::endl; }

  bool Obey(double now) {
    if (pollfd input{STDIN_FILENO, POLLIN}; poll(&input, 1, 0) <= 0) return true;
    std::array<char, 100> line{};
    if (read(STDIN_FILENO, line.data(), line.size() - 1) <= 0) return false;
    std::string word;
    Run::Plan plan;
    std::istringstream(line.data()) >> word >> plan.rate >> plan.window >> plan.seconds >> plan.patience;
    if (dialect_.has_answers()) plan.rate /= 2;
    if (word == "run") run_.emplace(plan, next_number_, now);
    if (word == "stop" && run_) run_->Stop(now);
    return true;
  }

  bool Dial(size_t link) {
    constexpr uint16_t kFirstPort = 10000;
    return static_cast<bool>(client_.Connect({{settings_.address}, settings_.port}, link + 1, kFirstPort + link));
  }

  bool Send(size_t link, const Bytes& bytes, uint16_t stream = 0) {
    return static_cast<bool>(client_.Send({links_[link], bytes, stream, dialect_.payload_protocol()}));
  }

  // Uneven: every other message goes to one of a twentieth of the links.
  bool SendNext() {
    const size_t stride = dialect_.has_answers() ? 2 : 1, senders = links_.size() / stride;
    const uint32_t number = run_->next_number();
    const size_t among = number % 2 == 0 ? senders : std::max<size_t>(senders / 20, 1);
    const size_t link = stride * (settings_.is_uneven ? random_() % among : number % senders);
    if (!Send(link, dialect_.Message(link, number), dialect_.data_stream())) return false;
    run_->OnSent(Now(), link);
    return true;
  }

  void OnEvent(double now, const client::Event& event) {
    is_owner_ |= event.As<client::Resumed>() != nullptr;
    ends_ += event.As<client::Down>() ? 1 : 0;
    if (const auto* const refused = event.As<client::Answered>()) {  // The program does not listen yet.
      usleep(20'000);
      Dial(refused->context - 1);
    } else if (const auto* const up = event.As<client::Up>()) {
      const size_t link = link_of_[up->association] = up->context - 1;
      links_[link] = up->association;
      const Bytes opening = dialect_.Opening(link);
      if (opening.empty() || !Send(link, opening)) ++ready_;
    } else if (const auto* const message = event.As<client::Message>()) {
      const size_t link = link_of_[message->association];
      const Dialect::Heard heard = dialect_.Hear(link, message->payload);
      if (!heard.reply.empty()) Send(link, heard.reply);
      ready_ += heard.kind == Kind::kReady ? 1 : 0;
      if (run_ && heard.kind > Kind::kReady) run_->OnHeard(now, link, heard);
    }
  }

  const Settings& settings_;
  client::Client& client_;
  Dialect& dialect_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<client::Association> links_;
  absl::flat_hash_map<client::Association, size_t> link_of_;
  std::vector<client::Event> events_;
  std::optional<Run> run_;
  uint32_t next_number_ = 0;
  size_t dialled_ = 0, ready_ = 0, ends_ = 0;
  double heard_at_ = 0, looked_at_ = 0;
  bool is_owner_ = false, is_announced_ = false;
};

}  // namespace
}  // namespace hitless::exec_bench

int main(int count, char** arguments) {
  using namespace hitless::exec_bench;
  Settings settings;
  CLI::App app("The peers in the benchmark of `hitless exec`.");
  app.add_option("endpoint", settings.endpoint, "Of the peers' own gateway")->required();
  app.add_option("address", settings.address, "The program's")->required();
  app.add_option("port", settings.port)->required();
  app.add_option("dialect", settings.dialect)
      ->required()
      ->check(CLI::IsMember({"echo", "m3ua", "guide", "ngap", "diameter"}));
  app.add_option("--links", settings.links)->check(CLI::Range(2, 50000));
  app.add_option("--group", settings.group, "ASPs in an AS")->check(CLI::PositiveNumber);
  app.add_flag("--uneven", settings.is_uneven, "Half of the messages go to a twentieth of the links");
  CLI11_PARSE(app, count, arguments);
  std::string error;
  const auto client =
      hitless::client::Client::Open({.application = "load", .endpoints = {settings.endpoint}, .pair = "far"}, error);
  if (!client) return std::cerr << error << '\n', 1;
  const std::unique_ptr<Dialect> dialect = Dialect::Named(settings.dialect, settings.group);
  for (Peers peers(settings, *client, *dialect); peers.Turn();) {
  }
}
