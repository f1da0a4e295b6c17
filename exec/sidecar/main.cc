// `hitless exec`: runs a program whose SCTP sockets are served by a pair of gateways. docs/exec.md is the guide.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "fence/fence.h"
#include "sidecar/aside_command.h"
#include "sidecar/death_watch.h"
#include "sidecar/door.h"
#include "sidecar/executable.h"
#include "sidecar/program.h"
#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

constexpr Duration kPublishEvery = 1s;

// OFFSET:LENGTH
std::optional<Contract::Range> ParseRange(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
  Contract::Range range;
  const bool is_valid = absl::SimpleAtoi(parts.first, &range.offset) && absl::SimpleAtoi(parts.second, &range.length);
  return is_valid && range.length != 0 ? std::optional(range) : std::nullopt;
}

void DeclareContract(CLI::App& app, Contract& contract) {
  using enum Contract::FinishedBy;
  const std::map<std::string, Contract::FinishedBy> receipts = {{"rest", kRest}, {"answer", kAnswer}, {"call", kCall}};
  const auto declare = [&contract](Contract::FinishedBy receipt) {
    if (contract.is_declared() && contract.finished_by != receipt)
      throw CLI::ValidationError("--finished-by, --answer-key and --one-way name different receipts");
    contract.finished_by = receipt;
  };
  app.add_option_function<std::string>(
         "--finished-by", [=](const std::string& name) { declare(receipts.at(name)); },
         "What shows that the program has finished a message")
      ->check(CLI::IsMember(receipts));
  app.add_option_function<std::string>(
         "--answer-key",
         [=, &contract](const std::string& text) {
           contract.answer_key = ParseRange(text);
           if (!contract.answer_key) throw CLI::ValidationError("--answer-key", "it must be OFFSET:LENGTH, in bytes");
           declare(kAnswer);
         },
         "The bytes that an answer shares with its request; implies --finished-by answer")
      ->type_name("OFFSET:LENGTH");
  app.add_flag_callback(
      "--one-way",
      [=, &contract] {
        declare(kRest);
        contract.is_one_way = true;
      },
      "Like --finished-by rest, but a collector is faster, and its death sets a whole batch aside");
}

void Declare(CLI::App& app, Settings& settings) {
  client::Options& gateway = settings.gateway;
  const auto option = [&](const char* name, const char* shape, auto& value, const char* help) {
    return app.add_option(name, value, help)->type_name(shape);
  };
  option("-a,--application", "NAME", gateway.application, "Its name in the gateway's configuration")
      ->envname("HITLESS_APPLICATION")
      ->required();
  option("-g,--gateway", "ENDPOINT,...", gateway.endpoints, "Each machine: HOST[:PORT], or its application.sock")
      ->envname("HITLESS_GATEWAYS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  option("--pair", "NAME", gateway.pair, "The pair's name, unless the key file has it")->envname("HITLESS_PAIR");
  option("--key-file", "FILE", gateway.key_file, "The application's key")->envname("HITLESS_KEY_FILE");
  option("--certificate-file", "PEM", gateway.certificate_file, "Or a certificate in its name");
  option("--private-key-file", "PEM", gateway.private_key_file, "The certificate's key");
  option("--ca-file", "PEM", gateway.authority_file, "What vouches for the gateways");
  const std::map<std::string, std::optional<Protocol>> protocols = {
      {"auto", std::nullopt},    {"m3ua", Protocol::kM3ua}, {"diameter", Protocol::kDiameter},
      {"ngap", Protocol::kNgap}, {"s1ap", Protocol::kS1ap}, {"none", Protocol::kNone}};
  app.add_option_function<std::string>(
         "--replay", [&settings, protocols](const std::string& name) { settings.replay = protocols.at(name); },
         "Whose opening exchange a successor is given; auto goes by payload protocol and port")
      ->check(CLI::IsMember(protocols));
  const std::map<std::string, OnSuccession> policies = {
      {"keep", OnSuccession::kKeep}, {"reset", OnSuccession::kReset}, {"close", OnSuccession::kClose}};
  app.add_option_function<std::string>(
         "--on-succession",
         [&settings, policies](const std::string& name) { settings.on_succession = policies.at(name); },
         "How peers learn that this program lacks its predecessor's state; with keep they do not")
      ->check(CLI::IsMember(policies))
      ->default_str("reset");
  const auto duration = [&](const char* name, Duration& value, const char* help, double least = 0.01) {
    app.add_option_function<double>(
           name, [&value](double seconds) { value = FromSeconds(seconds); }, help)
        ->type_name("S")
        ->default_str(fmt::format("{:g}", std::chrono::duration<double>(value).count()))
        ->check(CLI::Range(least, 86400.0));
  };
  duration("--claim-within", settings.claim_within, "Abort an association that the program has not taken up by then");
  duration("--stop-within", settings.stop_within, "Kill a program that has not ended this long after its SIGTERM");
  DeclareContract(app, settings.contract);
  duration("--drain-for", settings.drain_for, "At SIGTERM, serve on for up to this long until receipts are in");
  duration("--finish-within", settings.finish_within,
           "Then give the program no input, and this long to act on its reads");
  duration("--retain-for", settings.retain_for, "Have the pair keep a copy of each read for at least this long", 0);
  app.add_option("--retain-bytes", settings.retain_bytes, "And the latest so many, while the disks have room")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->type_name("SIZE");
  app.add_flag("--fence-every-send", settings.fence_every_send, "Let send return only once the pair has the message");
  app.add_flag("--cold-standby", settings.cold_standby, "Run the program only while this instance is the owner");
  app.add_flag("--close-on-exit", settings.close_on_exit, "When the program ends, close its associations");
  option("--counters", "FILE", settings.counters_file, "Keep the counters there, in Prometheus's text format");
  option("--aside", "FILE", settings.aside_file, "Keep set-aside messages there while the pair cannot take them")
      ->envname("HITLESS_ASIDE");
  option("program", "PROGRAM ...", settings.program, "After --, the program and its arguments")->required();
}

// Both in an installation and in a build tree, it lies at a fixed place from this program.
std::optional<std::string> FindLibrary() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::read_symlink("/proc/self/exe", error).parent_path();
  for (const char* const relative : {"../lib", HITLESS_PRELOAD_FOLDER}) {
    const std::filesystem::path library = (folder / relative / "libhitless-preload.so").lexically_normal();
    if (std::filesystem::exists(library, error)) return library;
  }
  return std::nullopt;
}

int Fail(std::string_view why) {
  Log("{}", why);
  return kOwnFailure;
}

// The one thread's loop. It ends when the program has, and the gateway has all that the program did.
class Supervisor : private OpenWork {
 public:
  Supervisor(const Settings& settings, Poller& poller, Program& program, Commons& commons, int commons_file)
      : settings_(settings), poller_(poller), program_(program), commons_(commons), commons_file_(commons_file) {}

  // Returns why it cannot, or nothing.
  std::string Attach() {
    if (!door_.is_open()) return fmt::format("Cannot start: {}.", strerror(errno));
    std::string error;
    std::unique_ptr<client::Client> client = client::Client::Open(settings_.gateway, error);
    if (!client) return error;
    const Counters earlier = stack_ ? stack_->counters() : Counters{};
    stack_.emplace(settings_, program_, threads_, poller_, std::move(client), commons_, commons_file_, earlier);
    if (!sees_effects_) stack_->commits().AssumeUnseenEffects();
    return {};
  }

  void Run(const std::string& library) {
    for (Instant due = Now(); !stack_->has_left() || program_.is_running(); due = stack_->Turn()) {
      fence_.Turn();
      Steer(library);
      if (Now() >= publish_at_) PublishCounters();
      for (const epoll_event& event : poller_.Wait(due)) Dispatch(event);
      NoteDeadDescendants();
    }
    fence_.Finish();
    PublishCounters();
    if (const std::string summary = Summary(stack_->counters()); !summary.empty()) Log("In all: {}.", summary);
  }

  bool has_lost_last_writes() { return !is_told_to_stop_ && stack_->ownership().has_lost_writes(); }

 private:
  // The fence outlasts a stack.
  bool IsAllSafe() const override { return commons_.is_all_safe(); }
  bool HasOpenSends() override { return stack_->commits().HasOpenSends(); }
  uint64_t Await(Urgency urgency) override {
    NoteOrphans();  // What a wrapper does next says nothing of what its dead child had read.
    return stack_->commits().Await(urgency);
  }
  Fate FateOf(uint64_t mark) const override { return stack_->FateOf(mark); }
  void NoteStir() override { stack_->commits().OnStir(); }
  void FenceEverySend(std::string_view why) override {
    if (std::exchange(sees_effects_, false)) Log("Each of the program's sends waits for the pair, since {}.", why);
    stack_->commits().AssumeUnseenEffects();
  }

  // The numbers of a process in another PID namespace mean nothing here.
  void OnProcessNews(const Visit& visit) {
    ProcessNews news;
    std::memcpy(&news, visit.argument.data(), std::min(visit.argument.size(), sizeof news));
    if (news.reporter != visit.process) return;
    descendants_.OnNews(Now(), news);
    threads_.NoteProcess(news.process);
    if (news.kind == ProcessNews::Kind::kLoaded) stack_->OnProgramReplaced(news.process);
  }

  void NoteDeadDescendants() {
    if (descendants_.awaits_word()) door_.HearAll();
    if (descendants_.TakeDeath(Now())) stack_->OnDescendantDied();
  }

  void OnVisit(Visit visit) {
    stack_->commits().OnStir();
    if (visit.request.call == Call::kProcessNews) return OnProcessNews(visit);
    if (visit.request.call == Call::kJoin) descendants_.OnJoined(Now(), visit.process);
    program_.NoteCaller(visit.process);
    if (visit.request.call != Call::kSocket) return stack_->OnVisit(std::move(visit));
    NoteOrphans();
    orphaned_ ? early_visits_.push_back(std::move(visit)) : stack_->OnVisit(std::move(visit));
  }

  void OnEnded(Parted parted) {
    if (parted == Parted::kDied) {
      stack_->commits().LetNoEffectPass();
      fence_.Shut();
    }
    if (!stack_->is_over() && !fence_.may_have_sent_kill() && program_.WasKilled())
      stack_->commits().OnKilledByAnother();
    if (program_.has_ended() && program_.status() == 0) stack_->ownership().NoteSuccess();
    stack_->ownership().OnProgramEnded(parted);
  }

  // It is the end of a program, though its wrapper lives on. A twin may take over, or whatever that runs next.
  void NoteOrphans() {
    if (stopping_ || orphaned_ || !stack_->IsOrphaned()) return;
    door_.HearAll();  // The process may have closed them by an exec before it ended.
    if (orphaned_ || !stack_->IsOrphaned()) return;
    Log("The program's sockets have all gone with their processes. The associations wait for a successor.");
    orphaned_ = true;
    const bool is_alone = !program_.HasHelpers() && !threads_.HasLivingMember();
    OnEnded(is_alone ? Parted::kDiedUnderWrapper : Parted::kLivesOn);
  }

  // The program may yet ask for a socket, so it is not ended. But a twin is left time for the associations.
  void NoteFailedStart() {
    const int status = stopping_ || orphaned_ ? 0 : program_.FailedStart(settings_.claim_within / 2);
    if (status == 0) return;
    Log("A process has failed with the status {}, and none has asked for a socket. A twin may take over.", status);
    orphaned_ = true;
    stack_->ownership().OnProgramEnded(Parted::kLivesOn);
  }

  // Not before a socket is asked for, or we would keep the associations from a twin.
  void Reattach() {
    if (early_visits_.empty() || !stack_->has_left()) return;
    if (const std::string error = stopping_ ? "" : Attach(); !error.empty()) Log("{}", error);
    orphaned_ = false;
    for (Visit& visit : std::exchange(early_visits_, {})) stack_->OnVisit(std::move(visit));
  }

  void Steer(const std::string& library) {
    StopIfDue();
    NoteOrphans();
    Reattach();
    const bool wanted = !settings_.cold_standby || stack_->is_owner();
    if (wanted && !stopping_ && !program_.has_started()) {
      std::map<std::string, std::string> environment = door_.environment();
      environment[kAgentVariable] = std::filesystem::path(library).replace_filename("hitless-go-agent");
      program_.Start(settings_.program, library, environment, [this] { fence_.Confine(); });
      fence_.OnStarted();
    }
    if (!wanted && !stopping_ && program_.is_running()) Stop();
    if (stack_->commits().must_end_program() && program_.is_running()) {
      Log("The program may still act on messages that are its successor's. Ending it, so that it is started anew.");
      program_.Refuse();
    }
    if (fence_.must_end_program()) program_.Refuse();
    NoteFailedStart();
    if (program_.has_ended()) OnEnded(Parted::kDied);
    if (owes_signal_ && stack_->may_stop_program()) {
      owes_signal_ = false;
      is_told_to_stop_ |= program_.is_running();
      program_.Signal(SIGTERM);
      kill_at_ = std::min(kill_at_, Now() + settings_.stop_within);
    }
    if (Now() >= kill_at_) program_.Signal(SIGKILL);
  }

  // No successor gets what the gateway has lost. So all goes on for a while as if the stop had not been asked for.
  void Stop() {
    if (stop_by_ == kNever && stack_->ownership().IsOnLastCopies())
      Log("The program first reads what the gateway has lost.");
    stop_by_ = std::min(stop_by_, Now() + settings_.claim_within / 2);
    stack_->ownership().NoteStopAsked();
    stack_->receipts().NoteStop();
    StopIfDue();
  }

  // The program is told last, so that the peers see nothing of how it takes its leave.
  void StopIfDue() {
    if (stop_by_ == kNever || (Now() < stop_by_ && stack_->ownership().IsOnLastCopies())) return;
    if (stack_->receipts().AwaitsReadsBeforeStop()) return;
    stop_by_ = kNever;
    stopping_ = owes_signal_ = true;
    stack_->ownership().HandOver();
  }

  void Dispatch(const epoll_event& event) {
    const uint32_t number = Poller::NumberOf(event);
    // The program may have seemed at rest only because it was waiting for us.
    if (Poller::SourceOf(event) != Poller::Source::kGateway) stack_->commits().OnStir();
    switch (Poller::SourceOf(event)) {
      case Poller::Source::kGateway:
        return stack_->OnGateway();
      case Poller::Source::kPipe:
        return stack_->OnPipe(number, event.events);
      case Poller::Source::kDoor:
        return void(door_.OnKnock(static_cast<int>(number)));
      case Poller::Source::kCaller:
        return door_.OnRequest(static_cast<int>(number));
      case Poller::Source::kFence:
        return fence_.OnCalls();
      case Poller::Source::kProcess:
        return stack_->OnProcessDied(static_cast<pid_t>(number));
      case Poller::Source::kDescendant:
        return descendants_.OnEnded(Now(), static_cast<pid_t>(number));
      case Poller::Source::kSignals:
        door_.HearAll();  // A process that has ended may have left news.
        if (program_.OnSignals()) Stop();
        if (program_.has_ended()) OnEnded(Parted::kDied);
    }
  }

  void PublishCounters() {
    publish_at_ = Now() + kPublishEvery;
    if (settings_.counters_file.empty()) return;
    Publish(stack_->counters(), settings_.gateway.application, stack_->is_owner(), settings_.counters_file);
  }

  const Settings& settings_;
  Poller& poller_;
  Program& program_;
  Commons& commons_;
  int commons_file_;
  Door door_{poller_, [this](Visit visit) { OnVisit(std::move(visit)); }};
  Fence fence_{poller_, *this, commons_.fence, commons_file_, std::bind_front(&Door::Admit, &door_)};
  Descendants descendants_{poller_, commons_.needs_proof_of_rest, std::bind_front(&Program::IsCaller, &program_)};
  Threads threads_{commons_, poller_, descendants_};
  bool sees_effects_ = true;
  std::optional<Stack> stack_;
  bool orphaned_ = false;
  std::vector<Visit> early_visits_;  // for the next stack
  bool stopping_ = false;
  bool is_told_to_stop_ = false;
  bool owes_signal_ = false;
  Instant stop_by_ = kNever;
  Instant kill_at_ = kNever;
  Instant publish_at_ = kLongAgo;
};

int Run(Settings settings) {
  settings.gateway.per_association = true;
  settings.gateway.report_acceptance = true;  // It wakes us for the effects that wait.
  if (settings.aside_file.empty()) settings.aside_file = DefaultAsideFile(settings.gateway.application);
  const std::optional<std::string> library = FindLibrary();
  if (!library) return Fail("libhitless-preload.so is missing.");
  if (const std::string why = WhyOutOfReach(settings.program.front()); !why.empty()) return Fail(why);
  std::random_device random;
  const std::string commons_name = fmt::format("hitless-exec-{:08x}{:08x}", random(), random());
  const Descriptor commons_file(memfd_create(commons_name.c_str(), MFD_CLOEXEC));
  void* commons = MAP_FAILED;
  if (ftruncate(commons_file.get(), sizeof(Commons)) == 0) {
    commons = mmap(nullptr, sizeof(Commons), PROT_READ | PROT_WRITE, MAP_SHARED, commons_file.get(), 0);
  }
  if (commons == MAP_FAILED) return Fail(fmt::format("Cannot start: {}.", strerror(errno)));
  static_cast<Commons*>(commons)->needs_proof_of_rest = settings.contract.finished_by == Contract::FinishedBy::kRest;
  // A receipt may come back from a store only in the next run, and must not name a read of that. A double holds these.
  static_cast<Commons*>(commons)->last_serial = uint64_t{random()} << 20;
  const DeathWatch death_watch(static_cast<Commons*>(commons)->fence, commons_name);
  Program program;
  Poller poller;
  poller.Watch(program.descriptor(), Poller::Source::kSignals);
  if (!settings.counters_file.empty() && !Publish({}, settings.gateway.application, false, settings.counters_file)) {
    return Fail(fmt::format("Cannot write {}.", settings.counters_file));
  }
  Supervisor supervisor(settings, poller, program, *static_cast<Commons*>(commons), commons_file.get());
  if (const std::string error = supervisor.Attach(); !error.empty()) return Fail(error);
  supervisor.Run(*library);
  program.Signal(SIGKILL);  // what a crash has left of it
  // Its parent would take that for the word that its sends are safe.
  if (program.status() == 0 && supervisor.has_lost_last_writes()) {
    return Fail("The program has exited, but the pair is not known to have its last sends.");
  }
  return program.status();
}

}  // namespace
}  // namespace hitless::exec

int main(int count, char** arguments) {
  const absl::Cleanup flush = hitless::exec::FlushStandardError;
  if (count > 1 && arguments[1] == std::string_view("aside")) {
    return hitless::exec::RunAsideCommand(count - 1, arguments + 1);
  }
  CLI::App app("Run a program, unchanged, with its SCTP sockets served by a pair of gateways.", "hitless exec");
  app.footer(
      "SIGTERM hands the associations over to the next program. The exit status is the program's, or 125.\n"
      "`hitless mailbox` deals with the messages that have been set aside.");
  hitless::exec::Settings settings;
  hitless::exec::Declare(app, settings);
  try {
    app.parse(count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : hitless::exec::kOwnFailure;
  }
  return hitless::exec::Run(std::move(settings));
}
