#include "application/application.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <iostream>

#include "application/schedule.h"

namespace hitless::drill {
namespace {

constexpr size_t kBatch = 1024;
constexpr int kMostBatchesInTurn = 32;

}  // namespace

Application::Application(client::Client& client, const std::string& table, const std::string& schedule,
                         std::filesystem::path records, bool keeps_names, std::string rogue_address)
    : client_(client),
      guests_(client, std::move(rogue_address)),
      directory_(table),
      outbox_(MapSchedule(schedule), directory_.size()),
      records_(std::move(records)),
      orders_{.keeps_names = keeps_names} {}

void Application::Run() {
  prctl(PR_SET_TIMERSLACK, 1000);  // The default would add 50 microseconds to every wait.
  std::cout << "ready" << std::endl;
  std::optional<int64_t> next_work_ns;
  while (true) {
    std::array<pollfd, 2> sources{{{STDIN_FILENO, POLLIN}, {WantsEvents() ? client_.descriptor() : -1, POLLIN}}};
    const int64_t sleep_ns = std::max<int64_t>(0, next_work_ns.value_or(0) - NowNs());
    const timespec timeout{sleep_ns / std::nano::den, sleep_ns % std::nano::den};
    ppoll(sources.data(), sources.size(), next_work_ns ? &timeout : nullptr, nullptr);
    if (sources[0].revents != 0 && !ReadCommands()) return EndTenure();
    // As many as a turn may send. With fewer, a backlog of sends would keep it from reading.
    for (int batches = sources[1].revents != 0 ? kMostBatchesInTurn : 0; batches > 0 && WantsEvents(); --batches) {
      if (!ReceiveEvents()) break;
    }
    next_work_ns = tenure_ ? tenure_->Work() : std::nullopt;
    if (!next_work_ns) EndTenure(/*deposed=*/true);
  }
}

// An instance that must not consume still has to hear that the mailbox is now its own, and nothing more.
bool Application::ReceiveEvents() {
  const int64_t began_ns = NowNs();
  if (!client_.Receive(events_, {}, orders_.reading ? kBatch : 1)) return false;
  if (tenure_) tenure_->AfterLibraryCall(began_ns);
  int64_t now_ns = NowNs();
  for (const client::Event& event : events_) {
    if (const auto* resumed = event.As<client::Resumed>()) {
      if (tenure_ && tenure_->GoesOnWith(*resumed)) continue;
      EndTenure();
      guests_.OnResumed(*resumed);
      tenure_.emplace(Tenure::Surroundings{client_, directory_, outbox_, orders_, records_}, *resumed);
      now_ns = NowNs();
    } else if (event.As<client::Deposed>() != nullptr) {
      EndTenure(/*deposed=*/true);
    } else if (const auto* refused = event.As<client::Refused>()) {
      std::cerr << refused->endpoint << " refuses us: " << refused->reason << '\n';
    } else if (const auto* reachability = event.As<client::Reachability>()) {
      if (!reachability->reachable) std::cerr << "no gateway can be reached: " << reachability->reason << '\n';
    } else if (tenure_) {
      guests_.Serve(event) ? tenure_->OnUnrecordedEvent() : tenure_->OnEvent(event, now_ns);
      tenure_->AfterEvent(event, now_ns);
    }
  }
  return events_.size() == kBatch;
}

void Application::EndTenure(bool deposed) {
  if (tenure_) tenure_->End(deposed);
  tenure_.reset();
}

bool Application::ReadCommands() {
  std::array<char, 4096> buffer;
  const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
  if (size <= 0) return false;
  input_.append(buffer.data(), size);
  for (size_t end; (end = input_.find('\n')) != std::string::npos; input_.erase(0, end + 1)) {
    if (!Obey(input_.substr(0, end))) return false;
  }
  return true;
}

bool Application::Obey(const std::string& command) {
  if (command.starts_with("start ")) {
    orders_.origin_ns = std::stoll(command.substr(command.find(' ')));
  } else if (command == "wake") {
    orders_.awake = true;
  } else if (command == "stop-reading" || command == "resume-reading") {
    orders_.reading = command == "resume-reading";
  } else if (command == "status") {
    PrintStatus();
  } else if (command != "quit") {
    throw std::runtime_error("no such command: " + command);
  }
  return command != "quit";
}

void Application::PrintStatus() const {
  const Counts counts = tenure_ ? tenure_->counts() : Counts{};
  const bool playing = !tenure_ || !tenure_->settled() || !outbox_.at_end();
  std::cout << fmt::format(
                   R"({{"time_ns":{},"owner":{:d},"associations":{},"up":{},"playing":{:d},"queued":{},"sent":{},)"
                   R"("received":{},"not_offered":{},"dropped":{},"send_failed":{},"lost":{},"corrupt":{},)"
                   R"("generation":{}}})",
                   NowNs(), IsOwner(), directory_.size(), directory_.CountOpen(), playing, outbox_.queued(),
                   counts.sent, counts.received, counts.not_offered, counts.dropped, counts.send_failed, counts.lost,
                   counts.corrupt, tenure_ ? tenure_->generation() : 0)
            << std::endl;
}

}  // namespace hitless::drill
