#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/pair.h"
#include "host/config/section.h"
#include "host/daemon/role_hook.h"
#include "host/version.h"

namespace hitless::cli {
namespace {

using Config = const host::Config&;

// Not CLI11's `envname`: every subcommand shares the variable, and one that was not chosen would overwrite --config.
std::string DefaultConfigFile() {
  const char* const named = std::getenv("HITLESS_CONFIG");
  return named != nullptr && *named != '\0' ? named : "/etc/hitless/hitless.toml";
}

// A script's unset variable leaves an empty value. The parser would take that for "any" or for "yes", and so widen the
// command to what nobody has named.
absl::Status CheckNothingIsEmpty(std::span<char* const> arguments) {
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view word = arguments[index];
    const size_t equals = word.starts_with("--") ? word.find('=') : std::string_view::npos;
    const bool has_name = equals != std::string_view::npos;
    if (word.find_first_not_of(", ", has_name ? equals + 1 : 0) != std::string_view::npos) continue;
    return absl::InvalidArgumentError(
        fmt::format("The value of `{}` is empty.", arguments[has_name ? index : index - 1]));
  }
  return absl::OkStatus();
}

// The parser would read 010 as eight, and -1 as the largest number.
std::string MakeDecimal(std::string& number) {
  if (number.empty() || number.find_first_not_of("0123456789") != std::string::npos)
    return number + " is not a whole number";
  number.erase(0, std::min(number.find_first_not_of('0'), number.size() - 1));
  return "";
}

// Declares the subcommands, and runs the one that is chosen.
class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", host::Version());
    app_.require_subcommand(1);
    app_.footer(
        "Exit status: 0 done, 1 failed or refused, 2 bad usage or configuration. From status: 3 unprotected, "
        "4 messages wait for an application that is not attached or have waited 10 s, or a pool has no backend, 5 only "
        "partly protected.");
    app_.add_subcommand("version", "Print the version.")->callback([] { std::cout << host::Version() << '\n'; });
    AddSettingUp();
    AddArbiter();
    AddSpares();
    AddLooking();
    AddChanging();
    AddMaintaining();
    AddPeers();
    AddBackends();
    AddMailbox();
    AddSpool();
    AddFleet();
    app_.add_subcommand("exec", "Run a program, unchanged, with its SCTP sockets served by a pair.");  // See main.
  }

  Exit Execute(int count, char** arguments) {
    const std::string first = count > 1 ? arguments[1] : "";
    if (first.empty() || first == "help") {
      (first.empty() ? std::cerr : std::cout) << app_.help();
      return first.empty() ? Exit::kBadUsage : Exit::kDone;
    }
    if (const std::string nearest = NearestCommand(first); nearest != first && !first.starts_with('-')) {
      return Fail(absl::InvalidArgumentError(
          fmt::format("There is no command `{}`. Did you mean `{}`? `hitless help` lists them.", first, nearest)));
    }
    if (const absl::Status given = CheckNothingIsEmpty({arguments, static_cast<size_t>(count)}); !given.ok())
      return Fail(given);
    try {
      app_.parse(count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? Exit::kDone : Exit::kBadUsage;
    } catch (const Json::exception& error) {
      outcome_ = absl::DataLossError(std::string("an argument or a gateway's answer cannot be used: ") + error.what());
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::broken_pipe) throw;
      return Exit::kFailed;  // Whoever read the output has gone.
    }
    return outcome_.ok() ? *outcome_ : Fail(outcome_.status());
  }

 private:
  std::string NearestCommand(const std::string& word) const {
    std::vector<std::pair<size_t, std::string>> ranked;
    for (const CLI::App* command : app_.get_subcommands({})) {
      ranked.emplace_back(host::EditDistance(word, command->get_name()), command->get_name());
    }
    return std::min_element(ranked.begin(), ranked.end())->second;
  }

  Exit Fail(const absl::Status& status) const {
    const bool bad_usage = absl::IsInvalidArgument(status);
    const char* result = bad_usage ? "invalid" : absl::IsFailedPrecondition(status) ? "refused" : "failed";
    if (json_) PrintJson({{"result", result}, {"error", std::string(status.message())}});
    std::cerr << status.message() << '\n';
    return bad_usage ? Exit::kBadUsage : Exit::kFailed;
  }

  Format format() const { return json_ ? Format::kJson : Format::kText; }

  // Where there are spares, this machine may hold the file's `node`, the other one, or neither.
  enum class About { kFile, kPair, kThisGateway };

  static Outcome RunAbout(About about, Config file, const std::function<Outcome(Config)>& command) {
    const host::Config config = about == About::kFile ? file : AsHeldNow(file);
    if (about != About::kThisGateway || !config.away) return command(config);
    return absl::FailedPreconditionError(
        fmt::format("This machine is a spare now, and holds no side of {}.", config.pair));
  }

  // A subcommand that needs the configuration.
  CLI::App* Add(const char* name, const char* help, std::function<Outcome(Config)> command,
                About about = About::kThisGateway) {
    return AddTo(app_, name, help, std::move(command), about);
  }

  CLI::App* AddTo(CLI::App& parent, const char* name, const char* help, std::function<Outcome(Config)> command,
                  About about = About::kThisGateway, bool takes_file_by_place = true) {
    CLI::App* subcommand = parent.add_subcommand(name, help);
    subcommand
        ->add_option(takes_file_by_place ? "-c,--config,file" : "-c,--config", config_file_,
                     "The configuration file, if not $HITLESS_CONFIG")
        ->type_name("FILE")
        ->capture_default_str();
    return subcommand->callback([this, command, about] {
      const absl::StatusOr<host::Config> config = host::LoadConfig(config_file_);
      outcome_ =
          config.ok() ? RunAbout(about, *config, command) : absl::InvalidArgumentError(config.status().message());
    });
  }

  CLI::App* WithJson(CLI::App* subcommand) {
    subcommand->add_flag("--json", json_, "Print JSON");
    return subcommand;
  }

  static CLI::Option* Option(CLI::App* command, const char* name, const char* shape, auto& value, const char* help) {
    using Value = std::remove_reference_t<decltype(value)>;
    CLI::Option* const option = command->add_option(name, value, help)->type_name(shape);
    const bool is_whole_number = std::is_integral_v<Value> || std::is_same_v<Value, std::vector<uint64_t>>;
    return is_whole_number ? option->transform(CLI::Validator(MakeDecimal, "")) : option;
  }

  CLI::App* WithSelection(CLI::App* command) {
    Option(command, "--id", "ID", selection_.ids, "Only these associations")->delimiter(',');
    Option(command, "--peer", "NAME", selection_.peer,
           "Only this peer, or those with this address or one in this network");
    Option(command, "--port", "PORT", selection_.port, "Only those with this SCTP port, at either end");
    Option(command, "--application", "NAME", selection_.application, "Only this application's");
    Option(command, "--group", "NAME", selection_.group, "Only this peer group's");
    command->add_flag("--exposed", selection_.exposed, "Only those that a failure could stall for more than 3 s");
    return WithJson(command);
  }

  void AddSettingUp() {
    CLI::App* init =
        WithJson(app_.add_subcommand("init", "Write a new pair's keys, and both machines' configuration."));
    Option(init, "pair", "NAME", init_.pair, "The pair's name")->required();
    Option(init, "--service", "A/N,B/N", init_.service,
           "The two addresses that peers use, with prefix lengths; again for each further network")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required();
    Option(init, "--link", "A,B", init_.link, "The machines' addresses on the internal link")
        ->delimiter(',')
        ->required();
    Option(init, "--management", "A,B", init_.management, "And towards the arbiter, applications and you")
        ->delimiter(',')
        ->required();
    Option(init, "--interface", "NAME", init_.interfaces,
           "Towards the peers, or one for each --service; without it there is no fence or steering")
        ->allow_extra_args(false);
    Option(init, "--steering", "HOW", init_.steering,
           "What the peers' network allows: by default adoption; plain if addresses cannot move")
        ->check(CLI::IsMember({"plain", "adoption", "shadowing"}));
    CLI::Option* router = Option(init, "--router", "A,B", init_.router,
                                 "On a routed site, each machine's BGP neighbour; again for each further network")
                              ->delimiter(',')
                              ->allow_extra_args(false);
    router->needs(Option(init, "--local-as", "N", init_.local_as, "The pair's AS number")->needs(router),
                  Option(init, "--router-as", "N", init_.router_as, "The routers'")->needs(router));
    CLI::Option* spares = Option(init, "--spares", "LINK,MANAGEMENT", init_.spares,
                                 "Let spares take a side: those two networks' interfaces")
                              ->delimiter(',');
    Option(init, "--instance", "N", init_.instance,
           "For one of several pairs on the same machines: a number of its own")
        ->check(CLI::Range(1, 200))
        ->excludes(router, spares);
    Option(init, "--state-dir", "DIR", init_.state_dir, "For the WAL, if not under /var/lib");
    Option(init, "--run-dir", "DIR", init_.run_dir, "For the Unix sockets, if not under /run");
    Option(init, "--application", "NAME", init_.application,
           "Who gets the associations: by default echo, or servers for a pool");
    Option(init, "--backends", "ADDRESS:PORT,...", init_.backends, "Or the servers that get them, through the proxy")
        ->delimiter(',')
        ->allow_extra_args(false);
    Option(init, "--port", "PORT", init_.port, "The SCTP port to listen on")->capture_default_str();
    Option(init, "--transport", "udp|ip", init_.transport, "What SCTP runs over")->capture_default_str();
    Option(init, "--etcd-ca-file", "PEM", init_.etcd_ca_file, "What vouches for etcd")->check(CLI::ExistingFile);
    init->add_flag("--etcd-in-clear", init_.etcd_in_clear, "Let the password cross the network without TLS");
    Option(init, "-o,--out", "DIR", init_.folder, "A new folder; by default, the pair's name");
    CLI::App* arbiter = init->add_option_group("Arbiter")->require_option(1);
    Option(arbiter, "--arbiter", "ADDRESS:PORT", init_.embedded, "Where `hitless arbiter` will listen");
    Option(arbiter, "--etcd", "URL,...", init_.etcd, "Or etcd's members")->delimiter(',');
    init->callback([this] { outcome_ = Init(init_, format()); });

    Add("check", "Check a configuration file, naming the line and the mend for each mistake.", Check, About::kFile);
    Add(
        "bird", "Print this machine's bird.conf, for a routed site.",
        [this](Config config) { return guard_ ? GuardBird(config) : Bird(config); }, About::kFile)
        ->add_flag("--guard", guard_, "Only keep other local users from bird's port, as is needed before bird starts");
    Add("run", "Run this machine's gateway, until SIGTERM. A primary switches over first. SIGHUP reloads.", Run,
        About::kFile);
    WithJson(Add(
        "clean", "Remove what a gateway that has stopped leaves in the kernel: addresses, fence and rules.",
        [this](Config config) { return Clean(config, format()); }, About::kFile));
  }

  void AddArbiter() {
    CLI::App* arbiter = app_.add_subcommand("arbiter", "Run the embedded arbiter, on a third machine, until SIGTERM.");
    Option(arbiter, "--listen", "ADDRESS:PORT", arbiter_.listen, "Where to answer, over UDP")->required();
    Option(arbiter, "--data", "DIR", arbiter_.data, "The folder for its records")->required();
    CLI::App* keys = arbiter->add_option_group("Keys")->require_option(1, 2);
    Option(keys, "--key-file", "FILE", arbiter_.key_file, "The key of every pair that has none in --key-dir");
    Option(keys, "--key-dir", "DIR", arbiter_.key_dir, "A folder with a file PAIR.key for each pair");
    arbiter->add_flag("--new-identity", arbiter_.new_identity,
                      "Give this once, after restoring the folder from a copy");
    arbiter->callback([this] { outcome_ = Arbiter(arbiter_); });

    for (const auto& [purpose, help] : {std::pair("arbiter", "Print the embedded arbiter's key file for a pair's key."),
                                        {"admin", "Print the key file with which `fleet` gives a pair commands."}}) {
      CLI::App* key = app_.add_subcommand(fmt::format("{}-key", purpose), help);
      Option(key, "--key-file", "FILE", arbiter_.key_file, "The pair's key")->required();
      key->callback([this, purpose = purpose] { outcome_ = PrintDerivedKey(arbiter_.key_file, purpose); });
    }
  }

  void AddSpares() {
    CLI::App* spare = app_.add_subcommand("spare", "Wait for a side of one of those pairs to be vacant, and serve it.");
    Option(spare, "--pairs,pairs", "PATH", spare_.pairs, "Configuration files, or folders of them")
        ->capture_default_str();
    Option(spare, "--name", "NAME", spare_.name, "Unique among the spares; by default, the host's");
    spare->add_flag("--print-bird", spare_.print_bird, "Only print this machine's bird.conf, for routed sites");
    spare->callback([this] { outcome_ = Spare(spare_); });
    WithJson(Add(
                 "reclaim", "Take this machine's own side back from the spare that holds it, without losing anything.",
                 [this](Config config) { return Reclaim(config, force_, format()); }, About::kFile))
        ->add_flag("--force", force_, "Even if peers will stall, or if neither node answers");
  }

  void AddLooking() {
    WithJson(Add(
                 "status", "Show both machines, whether the pair is protected, and which associations are exposed.",
                 [this](Config config) { return Status(config, watch_, format()); }, About::kPair))
        ->add_flag("-w,--watch", watch_, "Show it again every second");
    CLI::App* wait = WithJson(Add(
        "wait", "Wait until the standby is in sync and both machines have passed their checks, as after a restart.",
        [this](Config config) { return Wait(config, wait_timeout_s_, format()); }, About::kFile));
    Option(wait, "--timeout", "S", wait_timeout_s_, "Fail after this long")->check(CLI::Range(0.0, 1e6));
    WithSelection(Add(
        "associations", "List associations: paths, queues, round trips, and how each would fail over.",
        [this](Config config) { return Associations(config, selection_, format()); }, About::kPair));
    WithJson(Add(
        "history", "List the latest epochs: when each began, why, and how long it lasted.",
        [this](Config config) { return History(config, format()); }, About::kPair));
    WithJson(Add("doctor", "Check all that a takeover will need of this machine. Fails if any check does.",
                 [this](Config config) { return Doctor(config, format()); }));

    CLI::App* capture =
        WithSelection(Add("capture", "Write a pcap of chosen associations' packets at this machine, or of all.",
                          [this](Config config) { return Capture(config, selection_, capture_, format()); }));
    Option(capture, "-w,--write", "FILE", capture_.file, "Where; - is standard output")->required();
    Option(capture, "--mate", "COMMAND", capture_.mate, "Add the other machine's, such as by 'ssh b hitless'");
    Option(capture, "--packets", "N", capture_.packets, "Stop after this many");
    Option(capture, "--seconds", "S", capture_.seconds, "Stop after this long")->check(CLI::Range(0.0, 1e6));
  }

  void AddChanging() {
    CLI::App* switchover = WithJson(Add(
        "switchover", "Swap the roles without losing anything, or say why that cannot be done.",
        [this](Config config) { return Switchover(config, to_, force_, format()); }, About::kPair));
    switchover->add_flag("--force", force_, "Go on even if the standby has not shown that it could serve");
    switchover->add_option("--to", to_, "The node that is to be primary; nothing happens if it is")->type_name("NODE");
    WithJson(Add("drain", "Prepare this machine for shutdown, or say why that would break the 3 s promise.",
                 [this](Config config) { return Drain(config, force_, format()); }))
        ->add_flag("--force", force_, "Go on even then");
    WithJson(Add(
                 "hand-over", "Give an application's mailbox to its waiting twin, as when the owner hangs.",
                 [this](Config config) { return HandOver(config, selection_.application, format()); }, About::kPair))
        ->add_option("--application", selection_.application, "Its name")
        ->type_name("NAME")
        ->required();
    WithJson(Add("reload", "Have this machine's gateway read its listeners, dials, pools, applications and keys again.",
                 [this](Config config) { return Reload(config, change_.dry_run, format()); }))
        ->add_flag("--dry-run", change_.dry_run, "Only say what would change, or why it would be refused");
  }

  void AddMaintaining() {
    CLI::App* maintenance = app_.add_subcommand("maintenance", "Keep this machine from being primary, across restarts.")
                                ->require_subcommand(1);
    CLI::App* on = WithJson(AddTo(
        *maintenance, "on", "From now on this machine is primary only while its mate cannot be.",
        [this](Config config) { return Maintenance(config, reason_, force_, format()); }, About::kFile));
    Option(on, "--reason", "TEXT", reason_, "Shown to whoever looks");
    on->add_flag("--force", force_, "Even if the mate cannot relieve it now");
    WithJson(AddTo(
        *maintenance, "off", "End it. The roles stay as they are.",
        [this](Config config) { return Maintenance(config, std::nullopt, false, format()); }, About::kFile));
    CLI::App* log = WithJson(Add("log", "Change what this machine's gateway logs, until it stops.",
                                 [this](Config config) { return LogLevel(config, level_, format()); }));
    Option(log, "--level", "LEVEL", level_, "The least that is logged")
        ->check(CLI::IsMember(std::vector<std::string>(host::kLogLevelNames.begin(), host::kLogLevelNames.end())))
        ->required();
  }

  void AddPeers() {
    WithJson(Add(
        "peers", "List peers by name: state, time up, counters, and the blocks in force.",
        [this](Config config) { return Peers(config, format()); }, About::kPair));
    AddDirective("block", "Abort a peer's associations, or one, and refuse them until `unblock`.");
    AddDirective("unblock", "Lift a block.");
    AddDirective("reset", "Abort a peer's associations, or one, and let them open again.");
  }

  void AddDirective(const char* verb, const char* help) {
    CLI::App* command = WithJson(Add(
        verb, help, [this, verb](Config config) { return Direct(config, verb, target_, format()); }, About::kPair));
    CLI::App* whom = command->add_option_group("Whom")->require_option(1);
    CLI::Option* peer = Option(whom, "--peer", "NAME", target_.peer, "A peer, by its name, an address or a network");
    if (std::string_view(verb) != "unblock") Option(whom, "--id", "ID", target_.id, "Or one association");
    Option(command, "--peer-port", "PORT", target_.peer_port, "Only with this SCTP port at the peer")->needs(peer);
    Option(command, "--local-port", "PORT", target_.local_port, "Only with this one here")->needs(peer);
  }

  void AddBackends() {
    CLI::App* backends = WithJson(AddTo(
        app_, "backends", "List the backends of each pool, with their health and their peers; or change one.",
        [this](Config config) {
          return app_.get_subcommand("backends")->get_subcommands().empty()
                     ? Backends(config, "list", backends_, format())
                     : outcome_;
        },
        About::kPair, /*takes_file_by_place=*/false));
    const auto with_pool = [&](CLI::App* command) {
      Option(command, "--pool", "NAME", backends_.pool, "Which pool, if there are several");
      return command;
    };
    const auto add = [&](const char* verb, const char* help) {
      const auto run = [this, verb](Config config) { return Backends(config, verb, backends_, format()); };
      return with_pool(WithJson(AddTo(*backends, verb, help, run, About::kPair, /*takes_file_by_place=*/false)));
    };
    with_pool(backends)->require_subcommand(0, 1);
    CLI::App* adding = add("add", "Add a backend to the running pool.");
    Option(adding, "address", "ADDRESS:PORT", backends_.address, "Where it listens")->required();
    Option(adding, "--name", "NAME", backends_.backend, "By default, its address and port");
    Option(adding, "--weight", "N", backends_.weight, "Its share of the peers")->capture_default_str();
    CLI::App* drain = add("drain", "Give a backend no new peers, and wait until it has none.");
    drain->add_flag("--force", backends_.force, "Move its peers to other backends");
    CLI::App* remove = add("remove", "Move a backend's peers to the others, and take it out of the running pool.");
    remove->add_flag("--force", backends_.force, "Even if no other backend would take them");
    for (CLI::App* command : {drain, remove})
      Option(command, "--timeout", "SECONDS", backends_.timeout_s, "Fail if it still has peers by then")
          ->check(CLI::Range(0.0, 1e6));
    for (CLI::App* command : {drain, remove, add("resume", "Undo a drain or a removal.")})
      Option(command, "backend", "NAME", backends_.backend, "As `hitless backends` lists it")->required();
  }

  void AddMailbox() {
    CLI::App* mailbox =
        app_.add_subcommand("mailbox", "Work on an application's messages, and those that are set aside.")
            ->require_subcommand(1);
    const auto add = [&](const char* verb, const char* help) {
      CLI::App* command = AddTo(
          *mailbox, verb, help, [this, verb](Config config) { return Mailbox(config, verb, mailbox_); }, About::kPair);
      Option(command, "-a,--application", "NAME", mailbox_.application, "Whose messages")->required();
      return command;
    };
    const auto name = [&](CLI::App* command) {
      return Option(command, "--name", "NAME,...", mailbox_.names, "These messages")
          ->delimiter(',')
          ->expected(1)
          ->take_all()
          ->allow_extra_args(false);
    };
    CLI::App* list = add("list", "List the messages that are set aside.");
    CLI::App* print = add("export", "Print all that is in doubt, as lines of JSON.");
    for (CLI::App* command : {list, print}) {
      name(command);
      command->add_flag("--waiting", mailbox_.waiting, "Instead, those that wait for the application");
    }
    print->add_flag("--retained", mailbox_.retained, "Also the finished reads of programs under `hitless exec`")
        ->excludes("--waiting");
    print->add_flag("--set-aside", mailbox_.set_aside, "Only the messages that are set aside")
        ->excludes("--waiting", "--retained");
    name(add("skip", "Set waiting messages aside. The application goes on from its last commit."))->required();
    CLI::App* feed = add("feed", "Give set-aside messages to the application, behind all that waits.");
    Option(feed, "--association", "ID", mailbox_.association, "The successor of their link, if that has another port");
    feed->add_flag("--force", mailbox_.force, "Every program that was replaced has ended, and is not just paused");
    for (CLI::App* command : {feed, add("drop", "Delete set-aside messages.")}) {
      CLI::Option_group* which = command->add_option_group("which");
      name(which);
      which->add_flag("--all", mailbox_.all, "All of them");
      if (command != feed) which->add_flag("--retained", mailbox_.retained, "The retained reads of ended programs");
      which->require_option(1);
    }
    add("import", "Set aside the exported messages on the standard input.");
  }

  void AddSpool() {
    CLI::App* spool = app_.add_subcommand("spool", "Work on what this machine has left of lineages that have ended.")
                          ->require_subcommand(1);
    WithJson(AddTo(
        *spool, "list", "List the spools that no application has released yet.",
        [this](Config config) { return SpoolList(config, format()); }, About::kPair));
    CLI::App* exporting = AddTo(
        *spool, "export", "Write out their messages and sends. The spools stay as they are.",
        [this](Config config) { return SpoolExport(config, spool_); }, About::kPair);
    Option(exporting, "--id", "ID", spool_.ids, "Only these spools")->delimiter(',')->allow_extra_args(false);
    Option(exporting, "--format", "HOW", spool_.format, "JSON lines, or packets for Wireshark")
        ->check(CLI::IsMember({"jsonl", "pcap"}))
        ->capture_default_str();
    Option(exporting, "-w,--write", "FILE", spool_.file, "Where; - is standard output")->capture_default_str();
    CLI::App* remove = WithJson(AddTo(
        *spool, "remove", "Remove spools for good, unread.",
        [this](Config config) { return SpoolRemove(config, spool_, format()); }, About::kPair));
    Option(remove, "--id", "ID", spool_.ids, "Which")->delimiter(',')->allow_extra_args(false)->required();
    CLI::App* give_up = WithJson(AddTo(
        *spool, "give-up", "Offer the spools without a lost machine's copy. What only that has is then never offered.",
        [this](Config config) { return SpoolGiveUp(config, spool_.machine, format()); }, About::kPair));
    give_up->remove_option(give_up->get_option("file"));  // Here the word that follows is the machine.
    Option(give_up, "-c,--config", "FILE", config_file_, "The configuration file, if not $HITLESS_CONFIG");
    give_up->add_option("machine", spool_.machine, "As `hitless status` names it")->type_name("NAME")->required();
  }

  CLI::App* WithEtcd(CLI::App* command) {
    host::ArbiterConfig& etcd = fleet_.etcd;
    Option(command, "--endpoints", "URL,...", etcd.endpoints, "etcd's members")
        ->delimiter(',')
        ->envname("HITLESS_ETCD")
        ->required();
    Option(command, "--ca-file", "PEM", etcd.certificates.ca_file, "What vouches for etcd");
    Option(command, "--certificate-file", "PEM", etcd.certificates.certificate_file, "Our certificate");
    Option(command, "--private-key-file", "PEM", etcd.certificates.private_key_file, "Its key");
    Option(command, "--user", "NAME", etcd.user, "Someone who may read /hitless/pairs/ and /hitless/spares/");
    Option(command, "--password-file", "FILE", etcd.password_file, "Their password")
        ->check([&etcd](const std::string& file) {
          const absl::StatusOr<std::string> password = host::ReadPassword(file);
          etcd.password = password.value_or("");
          return std::string(password.status().message());
        });
    command->add_flag("--etcd-in-clear", etcd.password_may_be_clear, "Let it cross the network without TLS");
    Option(command, "--inventory", "FILE", fleet_.inventory, "The pairs that there should be, one name to a line")
        ->envname("HITLESS_INVENTORY");
    Option(command, "--pairs", "PATTERN", fleet_.pairs, "Only pairs whose names match")->capture_default_str();
    return WithJson(command);
  }

  void AddFleet() {
    CLI::App* fleet = app_.add_subcommand("fleet", "Work on all the pairs of one etcd.")->require_subcommand(1);
    CLI::App* status = WithEtcd(fleet->add_subcommand("status", "List every pair, worst first, and the spares."));
    status->add_flag("--spares", only_spares_, "Only the spares");
    status->callback([this] { outcome_ = FleetStatus(fleet_, only_spares_, format()); });

    CLI::App* find = WithEtcd(fleet->add_subcommand("find", "List the pairs that have a peer."));
    Option(find, "--peer,peer", "NAME", selection_.peer, "Its name, an address or a network")->required();
    find->callback([this] { outcome_ = FleetFind(fleet_, selection_.peer, format()); });

    CLI::App* targets =
        WithEtcd(fleet->add_subcommand("targets", "Print every gateway, for Prometheus's file_sd_configs."));
    targets->add_flag("--spares", only_spares_, "Instead, every machine that is or may become a spare");
    targets->callback([this] { outcome_ = FleetTargets(fleet_, only_spares_); });
    AddProcedures(*fleet);
  }

  void AddProcedures(CLI::App& fleet) {
    const auto add = [&](const char* name, const char* help, ProcedureOptions& options) {
      CLI::App* command = WithEtcd(fleet.add_subcommand(name, help));
      Option(command, "--at-once", "N", options.at_once, "Pairs at a time, after the first")
          ->check(CLI::Range(1, 100))
          ->capture_default_str();
      Option(command, "--timeout", "S", options.timeout_s, "For each step, and again for protection to return")
          ->check(CLI::Range(0.0, 86400.0))
          ->capture_default_str();
      Option(command, "--settle", "S", options.settle_s, "How long protection must then last")->capture_default_str();
      command->add_flag("--force", options.force,
                        "Go on even if a standby could not serve, or exposed associations will stall");
      return command;
    };
    const auto add_signed = [&](const char* name, const char* help) {
      CLI::App* command = add(name, help, change_);
      Option(command, "--key-dir", "DIR", fleet_.key_dir, "A folder with a file PAIR.key for each pair: see admin-key")
          ->check(CLI::ExistingDirectory)
          ->required();
      command->add_flag("--dry-run", change_.dry_run, "Only say what would happen to each pair");
      return command;
    };
    CLI::App* roll = add(
        "roll", "Restart or upgrade every machine, a few pairs at a time, stopping if one does not regain protection.",
        roll_);
    Option(roll, "--run", "COMMAND", roll_.command,
           "Restarts one machine's gateway, as 'ssh {address} systemctl restart hitless'; also takes {pair} and {node}")
        ->required();
    roll->callback([this] { outcome_ = FleetRoll(fleet_, roll_, format()); });

    CLI::App* reload = add_signed("reload", "Reload pair after pair, stopping if one is not protected again.");
    reload->callback([this] { outcome_ = FleetReload(fleet_, change_, format()); });

    CLI::App* leave =
        add_signed("switchover", "Move every primary off a site, stopping if a pair is not protected again.");
    Option(leave, "--off", "NETWORK,...", site_, "That site's management addresses")->delimiter(',')->required();
    leave->callback([this] { outcome_ = FleetSwitchover(fleet_, site_, change_, format()); });
  }

  CLI::App app_{"Hitless keeps SCTP associations alive through the failure of either of two machines.", "hitless"};
  std::string config_file_ = DefaultConfigFile();
  std::string to_;
  std::string reason_ = "no reason was given";
  std::string level_;
  bool json_ = false;
  bool guard_ = false;
  bool watch_ = false;
  // Lets a command go on although the pair cannot show that it would be hitless. That gain has no figure. Off because
  // calls may then stall or drop. Give it only if the machine must go now, and you have read the refusal. See
  // journal/bug-standby-that-could-not-serve.md.
  bool force_ = false;
  bool only_spares_ = false;
  std::optional<double> wait_timeout_s_;
  Selection selection_;
  Target target_;
  CaptureOptions capture_;
  BackendOptions backends_;
  MailboxOptions mailbox_;
  SpoolOptions spool_;
  InitOptions init_;
  SpareOptions spare_;
  ArbiterOptions arbiter_;
  FleetOptions fleet_;
  ProcedureOptions roll_{.at_once = 3};
  ProcedureOptions change_;
  std::vector<std::string> site_;
  Outcome outcome_ = Exit::kDone;
};

// `hitless exec` is a program of its own, so that a machine can have it without the gateway.
int BecomeSidecar(char** arguments) {
  std::error_code error;
  const auto sidecar = std::filesystem::read_symlink("/proc/self/exe", error).replace_filename("hitless-exec");
  execv(sidecar.c_str(), arguments);
  std::cerr << "cannot run " << sidecar.string() << "; install the package hitless-exec\n";
  return static_cast<int>(Exit::kFailed);
}

}  // namespace
}  // namespace hitless::cli

int main(int count, char** arguments) {
  if (count > 1 && std::string_view(arguments[1]) == "exec") return hitless::cli::BecomeSidecar(arguments + 1);
  if (count == 1 && arguments[0] == hitless::host::RoleHook::kRunnersName) {
    hitless::host::RoleHook::BeRunner();
    return 0;
  }
  // A gateway must outlive whoever reads its log, and a WAL that reaches a size limit.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return static_cast<int>(hitless::cli::CommandLine().Execute(count, arguments));
}
