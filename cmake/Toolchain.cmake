option(HITLESS_TESTS "Build the tests and their instruments: the reference peer, the drill and the judge" ON)
# It finds memory errors and undefined behaviour. Off because the programs are then too slow to ship; by how much was
# not measured. Turn it on to test a change that handles bytes or lifetimes. No journal entry is about it, but
# journal/load-controller.md has its sibling, ThreadSanitizer.
option(HITLESS_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
# It lets libFuzzer follow coverage; that gain was not measured. Off because it needs clang, and slows the code. `make
# test` turns it on in a build of its own. Do so by hand for long runs with new inputs. See
# journal/bug-chance-in-tests.md.
option(HITLESS_FUZZ "Instrument for libFuzzer and build the fuzz targets (needs clang)" OFF)
# Most of a small file's time goes on the headers that its neighbours share, so they are compiled together. Two files
# of one folder must therefore not define the same name, even in unnamed namespaces.
option(CMAKE_UNITY_BUILD "Compile the files of a folder as one" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0 CACHE STRING "The most files that are compiled as one, or 0 for a whole folder")
# It adds a tenth to the highest load, and five minutes of one core to the build. A small machine has use for neither.
# So it is off under eight cores. Turn it on there if you build for production. See journal/more-load.md.
execute_process(COMMAND nproc OUTPUT_VARIABLE cores OUTPUT_STRIP_TRAILING_WHITESPACE)
if(cores GREATER_EQUAL 8 AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT HITLESS_SANITIZE)
  set(worth_it ON)
endif()
option(HITLESS_WHOLE_PROGRAM "Optimise the gateway across its layers, when it is linked" ${worth_it})

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Designated initialisers that leave the other fields at their defaults are the house style.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-semantic-interposition)

if(HITLESS_WHOLE_PROGRAM)
  add_link_options(-fno-lto)  # The layers' objects hold ordinary code too, and all but the gateway link that.
endif()
if(HITLESS_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=address,undefined)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)  # The instrumentation misleads it.
endif()
if(HITLESS_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
  add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)  # Assertions name files alike in every checkout.
endif()
