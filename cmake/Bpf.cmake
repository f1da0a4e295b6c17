# hitless_embed_bpf(TARGET SOURCE NAMESPACE NAME) compiles SOURCE for the kernel's BPF machine, and defines the
# result in TARGET as `const ByteView NAMESPACE::NAME`. Run as a script, this file does the second half.
if(CMAKE_SCRIPT_MODE_FILE)
  file(READ ${OBJECT} hex HEX)
  string(REGEX REPLACE "(..)" "0x\\1," bytes ${hex})
  file(WRITE ${OBJECT}.cc "#include \"base/bytes.h\"\nnamespace ${NAMESPACE} {\n"
       "alignas(8) static const uint8_t kBytes[] = {${bytes}};\nextern const ByteView ${NAME} = kBytes;\n}\n")
  return()
endif()

find_program(BPF_COMPILER clang REQUIRED)

function(hitless_embed_bpf target source namespace name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.o)
  add_custom_command(
    OUTPUT ${object}.cc
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -fdebug-prefix-map=${PROJECT_SOURCE_DIR}=.
            -fdebug-compilation-dir=. -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -MD -MF ${object}.d -MT ${object}.cc -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object}
    COMMAND ${CMAKE_COMMAND} -DOBJECT=${object} -DNAMESPACE=${namespace} -DNAME=${name}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_FILE}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
  target_sources(${target} PRIVATE ${object}.cc)
endfunction()
