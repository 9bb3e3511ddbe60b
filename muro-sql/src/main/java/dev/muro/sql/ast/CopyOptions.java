package dev.muro.sql.ast;

/**
 * The options of COPY, validated, with the format's defaults filled in.
 *
 * @param csv true for the CSV format, false for the text format
 * @param nullText the unquoted field that means NULL
 * @param header whether the first line has the column names
 * @param quote the CSV quote character
 * @param escape the CSV escape character
 */
public record CopyOptions(
    boolean csv, char delimiter, String nullText, boolean header, char quote, char escape) {}
